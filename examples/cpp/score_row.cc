// Usage: score_row MODEL [COLUMN VALUE]...

#include <spotps/predictor.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  if (argument_count % 2 != 0) {
    std::cerr << "usage: score_row MODEL [COLUMN VALUE]...\n";
    return 2;
  }
  spotps::Predictor::Row row;
  for (int index = 2; index < argument_count; index += 2) {
    row.push_back({arguments[index], arguments[index + 1]});
  }
  const auto predictor = spotps::Predictor::open(arguments[1]);
  const auto prediction = predictor.ok() ? predictor->predict(row) : predictor.status();
  if (!prediction.ok()) {
    std::cerr << prediction.status().message() << '\n';
    return 1;
  }
  std::cout << *prediction << '\n';
}
