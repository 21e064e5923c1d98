#include "models/dcn/matrix_product.h"

#include <array>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/scratch_array.h"
#include "models/dcn/onednn_library.h"

namespace spotps::models::dcn {
namespace {

// Fails only without memory.
void check_success(dnnl_status_t status) { SPOTPS_CHECK(status == dnnl_success); }

template <typename Object>
using Handle = std::unique_ptr<Object, dnnl_status_t (*)(Object*)>;

// Returns null if create fails.
template <typename Object, typename Create, typename... Arguments>
Handle<Object> create_object(dnnl_status_t (*destroy)(Object*), Create create,
                             Arguments... arguments) {
  Object* object = nullptr;
  const bool is_created = create(&object, arguments...) == dnnl_success;
  return {is_created ? object : nullptr, destroy};
}

dnnl_memory_desc_t describe_matrix(size_t row_count, size_t column_count, dnnl_data_type_t type,
                                   bool is_transposed) {
  const dnnl_dims_t sizes = {static_cast<dnnl_dim_t>(row_count),
                             static_cast<dnnl_dim_t>(column_count)};
  dnnl_memory_desc_t description;
  check_success(get_onednn().memory_desc_init_by_tag(&description, 2, sizes, type,
                                                     is_transposed ? dnnl_ba : dnnl_ab));
  return description;
}

// A matmul primitive for one shape, and the memory objects of its arguments.
class Kernel {
 public:
  // Returns nullopt if the processor has no such kernel.
  static std::optional<Kernel> create(dnnl_engine_t engine, MatrixView<Bfloat16> left,
                                      MatrixView<Bfloat16> right, ProductMode mode) {
    const OnednnLibrary& dnnl = get_onednn();
    const std::array matrices = {
        describe_matrix(left.row_count, left.column_count, dnnl_bf16, left.is_transposed),
        describe_matrix(right.row_count, right.column_count, dnnl_bf16, right.is_transposed),
        describe_matrix(left.row_count, right.column_count, dnnl_f32, false)};
    dnnl_matmul_desc_t operation;
    check_success(
        dnnl.matmul_desc_init(&operation, matrices.data(), &matrices[1], nullptr, &matrices[2]));
    const auto attributes = create_object(dnnl.primitive_attr_destroy, dnnl.primitive_attr_create);
    // All kernels then share one scratchpad, which stays in the cache.
    check_success(
        dnnl.primitive_attr_set_scratchpad_mode(attributes.get(), dnnl_scratchpad_mode_user));
    if (mode == ProductMode::kAdd) {
      const auto post_operations = create_object(dnnl.post_ops_destroy, dnnl.post_ops_create);
      check_success(dnnl.post_ops_append_sum(post_operations.get(), 1));
      check_success(dnnl.primitive_attr_set_post_ops(attributes.get(), post_operations.get()));
    }
    const auto description = create_object(dnnl.primitive_desc_destroy, dnnl.primitive_desc_create,
                                           &operation, attributes.get(), engine, nullptr);
    if (!description) return std::nullopt;
    const dnnl_memory_desc_t* const scratchpad =
        dnnl.primitive_desc_query_md(description.get(), dnnl_query_scratchpad_md, 0);
    Kernel kernel(create_object(dnnl.primitive_destroy, dnnl.primitive_create, description.get()),
                  dnnl.memory_desc_get_size(scratchpad));
    if (!kernel.primitive_) return std::nullopt;
    for (const dnnl_memory_desc_t* matrix :
         {matrices.data(), &matrices[1], &matrices[2], scratchpad}) {
      kernel.arguments_.push_back(
          create_object(dnnl.memory_destroy, dnnl.memory_create, matrix, engine, nullptr));
    }
    return kernel;
  }

  size_t get_scratchpad_size() const { return scratchpad_size_; }

  // addresses are those of the left and right matrices, the product and the scratchpad.
  void execute(dnnl_stream_t stream, const std::array<const void*, 4>& addresses) const {
    std::array<dnnl_exec_arg_t, 4> arguments = {
        {{DNNL_ARG_SRC}, {DNNL_ARG_WEIGHTS}, {DNNL_ARG_DST}, {DNNL_ARG_SCRATCHPAD}}};
    for (size_t index = 0; index < arguments.size(); ++index) {
      arguments[index].memory = arguments_[index].get();
      check_success(get_onednn().memory_set_data_handle(arguments[index].memory,
                                                        const_cast<void*>(addresses[index])));
    }
    check_success(get_onednn().primitive_execute(primitive_.get(), stream, arguments.size(),
                                                 arguments.data()));
  }

 private:
  Kernel(Handle<dnnl_primitive> primitive, size_t scratchpad_size)
      : primitive_(std::move(primitive)), scratchpad_size_(scratchpad_size) {}

  Handle<dnnl_primitive> primitive_;
  size_t scratchpad_size_;
  std::vector<Handle<dnnl_memory>> arguments_;
};

Handle<dnnl_engine> create_engine() {
  return create_object(get_onednn().engine_destroy, get_onednn().engine_create, dnnl_cpu, 0);
}

}  // namespace

void MatrixMultiplier<float>::multiply(MatrixView<float> left, MatrixView<float> right,
                                       float* product, ProductMode mode) {
  const SerialOnednnScope scope;
  SPOTPS_CHECK(get_onednn().sgemm(left.is_transposed ? 'T' : 'N', right.is_transposed ? 'T' : 'N',
                                  left.row_count, right.column_count, left.column_count, 1,
                                  left.values, left.get_stride(), right.values, right.get_stride(),
                                  mode == ProductMode::kAdd ? 1 : 0, product,
                                  right.column_count) == dnnl_success);
}

class MatrixMultiplier<Bfloat16>::Kernels {
 public:
  void multiply(MatrixView<Bfloat16> left, MatrixView<Bfloat16> right, float* product,
                ProductMode mode) {
    const SerialOnednnScope scope;
    std::optional<Kernel>& kernel = kernels_[{left.row_count, left.column_count, right.column_count,
                                              left.is_transposed, right.is_transposed, mode}];
    if (!kernel) kernel = Kernel::create(engine_.get(), left, right, mode);
    SPOTPS_CHECK(kernel.has_value());
    scratchpad_.reset(kernel->get_scratchpad_size());
    kernel->execute(stream_.get(), {left.values, right.values, product, scratchpad_.data()});
  }

 private:
  const Handle<dnnl_engine> engine_ = create_engine();
  const Handle<dnnl_stream> stream_ =
      create_object(get_onednn().stream_destroy, get_onednn().stream_create, engine_.get(),
                    dnnl_stream_default_flags);
  std::map<std::tuple<size_t, size_t, size_t, bool, bool, ProductMode>, std::optional<Kernel>>
      kernels_;
  base::ScratchArray<std::byte> scratchpad_;
};

bool MatrixMultiplier<Bfloat16>::is_supported() {
  const SerialOnednnScope scope;
  const MatrixView<Bfloat16> matrix = {nullptr, 32, 32};
  return Kernel::create(create_engine().get(), matrix, matrix, ProductMode::kAdd).has_value();
}

MatrixMultiplier<Bfloat16>::MatrixMultiplier() : kernels_(std::make_unique<Kernels>()) {}

MatrixMultiplier<Bfloat16>::~MatrixMultiplier() = default;

void MatrixMultiplier<Bfloat16>::multiply(MatrixView<Bfloat16> left, MatrixView<Bfloat16> right,
                                          float* product, ProductMode mode) {
  kernels_->multiply(left, right, product, mode);
}

}  // namespace spotps::models::dcn
