#include "harness.h"

#include <unistd.h>

#include <fstream>

namespace quorra {

std::filesystem::path fresh_folder() {
  static const struct Folder {
    ~Folder() { std::filesystem::remove_all(path); }
    std::filesystem::path path = "/dev/shm/quorra-fuzz-" + std::to_string(::getpid());
  } folder;
  std::filesystem::remove_all(folder.path);
  std::filesystem::create_directory(folder.path);
  return folder.path;
}

void write_file(const std::filesystem::path& file, ByteView contents) {
  std::ofstream(file) << text_of(contents);
}

}  // namespace quorra

// If the last argument is a corpus directory, puts the seeds there.
extern "C" int LLVMFuzzerInitialize(int* count, char*** arguments) {
  const std::filesystem::path corpus = (*arguments)[*count - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  for (int number = 0; const quorra::Bytes& seed : quorra::fuzz_seeds()) {
    quorra::write_file(corpus / ("seed-" + std::to_string(number++)), seed);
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
