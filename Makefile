PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# A cluster test runs a dozen processes or more, but mostly waits: it uses under one core on average.
TEST_JOB_COUNT := $(shell echo $$(( ($(CORE_COUNT) + 1) / 2 )))

.PHONY: demo build build-tests build-sanitized build-threads test test-sanitized test-threads \
  test-etcd test-wheel install-optional lint deb wheel clean

build:
	@tools/install-packages build
	cmake -S . -B build -G Ninja
	cmake --build build -j $(CORE_COUNT)

build-tests:
	@tools/install-packages test
	cmake -S . -B build -G Ninja -DSPOTPS_BUILD_TESTS=ON
	cmake --build build -j $(CORE_COUNT)

test: build-tests
	ctest --test-dir build --output-on-failure -j $(CORE_COUNT)
	PYTHONPATH=$(CURDIR)/build/python $(PYTHON) -m pytest -n $(TEST_JOB_COUNT) --durations=20

# The unit tests and the scripted simulations, unoptimized so that inlining hides no ODR violation.
build-sanitized:
	@tools/install-packages test
	cmake -S . -B build-debug -G Ninja -DSPOTPS_BUILD_TESTS=ON -DCMAKE_BUILD_TYPE=Debug -DSPOTPS_BUILD_PARQUET=ON \
	  -U 'Protobuf_LIBRARY*' -DProtobuf_USE_STATIC_LIBS=ON \
	  -DCMAKE_CXX_FLAGS_DEBUG="-g1 -D_GLIBCXX_ASSERTIONS -fsanitize=address,undefined -fno-sanitize-recover=all"
	cmake --build build-debug -j $(CORE_COUNT) --target gtest_programs

test-sanitized: build-sanitized
	ctest --test-dir build-debug --output-on-failure -j $(CORE_COUNT) --label-regex gtest

# A server with all its threads, under ThreadSanitizer. With __SANITIZE_THREAD__, Protobuf's headers
# would not match its uninstrumented library.
build-threads:
	@tools/install-packages test
	cmake -S . -B build-threads -G Ninja -DSPOTPS_BUILD_TESTS=ON -DCMAKE_BUILD_TYPE=Debug -DSPOTPS_BUILD_PARQUET=OFF \
	  -DCMAKE_CXX_FLAGS_DEBUG="-g1 -O1 -fsanitize=thread -Wno-tsan -U__SANITIZE_THREAD__ -DSPOTPS_THREAD_SANITIZER"
	cmake --build build-threads -j $(CORE_COUNT) --target threaded_server_test

test-threads: build-threads
	build-threads/threaded_server_test

# The tests of etcd's supervision, with the etcd of another Debian release.
ETCD_SUITE := trixie
test-etcd: build-tests
	tools/unpack-etcd $(ETCD_SUITE)
	PYTHONPATH=$(CURDIR)/build/python $(PYTHON) -m pytest tests/cluster/coordinators/test_mixed_etcd_rejoin.py
	directory=$$(tools/unpack-etcd $(ETCD_SUITE)) && export PATH=$$directory:$$PATH && etcd --version && \
	build/etcd_test && PYTHONPATH=$(CURDIR)/build/python $(PYTHON) -m pytest -n $(TEST_JOB_COUNT) \
	  $(addprefix tests/cluster/coordinators/,test_etcd_membership.py test_coordinator_recovery.py \
	    test_coordinator_fault_mix.py test_released_logs.py) \
	  $(addprefix tests/cluster/deployment/,test_credentials.py test_deployment.py)

# Installs the dependencies of the tests that are otherwise skipped.
install-optional:
	@tools/install-packages optional
	@if command -v micromamba >/dev/null; then \
	  awk '/^[^#]/ { print $$1 }' tools/conda-environments.txt | uniq | xargs -n 1 tools/conda-environment install; \
	else echo "micromamba is not on PATH; tests that need conda-forge packages will be skipped"; fi

demo: build
	@tools/demo

lint: build-tests
	@tools/install-packages lint
	tools/lint

deb: build
	@tools/install-packages package
	cpack --config build/CPackConfig.cmake -B build/deb
	mkdir -p dist && cp build/deb/*.deb dist/

wheel:
	@tools/install-packages package
	$(PYTHON) -m pip wheel --no-build-isolation --no-deps --no-index --wheel-dir dist .

test-wheel: wheel
	tools/check-wheel $$(ls -t dist/spotps-*.whl | head -1)

clean:
	rm -rf build dist
