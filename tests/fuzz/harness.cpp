#include "harness.h"

#include <filesystem>
#include <fstream>

// If the last argument is a corpus directory, puts the seeds there.
extern "C" int LLVMFuzzerInitialize(int* count, char*** arguments) {
  const std::filesystem::path corpus = (*arguments)[*count - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  for (int number = 0; const quorra::Bytes& seed : quorra::fuzz_seeds()) {
    std::ofstream(corpus / ("seed-" + std::to_string(number++))) << quorra::text_of(seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    quorra::fuzz(std::as_bytes(std::span(data, size)));
  } catch (const quorra::CorruptData&) {
  }
  return 0;
}
