#include "cli/python_job.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/write_all.h"

namespace quorra::cli {

nlohmann::json bytewise(const nlohmann::json& value) {
  nlohmann::json result = value;
  if (value.is_string()) {
    std::string letters;
    for (const unsigned char byte : value.get<std::string>()) {
      if (byte >= 0x80) letters += static_cast<char>(0xC0 | byte >> 6);
      letters += static_cast<char>(byte < 0x80 ? byte : byte & 0xBF);
    }
    return letters;
  }
  if (value.is_structured()) std::transform(value.begin(), value.end(), result.begin(), bytewise);
  return result;
}

int file_to_inherit(std::string_view contents) {
  const int file = ::memfd_create("for-python", 0);
  if (!write_all(file, contents))
    throw UserError(fmt::format("cannot pass data to Python: {}.", error_text()));
  ::lseek(file, 0, SEEK_SET);
  return file;
}

void become_python(std::vector<std::string> command, std::string argument) {
  command.push_back(std::move(argument));
  std::vector<char*> words(command.size() + 1);
  std::ranges::transform(command, words.begin(), [](std::string& word) { return word.data(); });
  ::execvp(words[0], words.data());
  throw UserError(
      fmt::format("cannot run {}: {}.\n  Check QUORRA_PYTHON.", command[0], error_text()));
}

}  // namespace quorra::cli
