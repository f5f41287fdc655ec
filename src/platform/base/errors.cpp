#include "platform/base/errors.h"

#include <fmt/core.h>

#include <cstdlib>

namespace quorra::inline platform {

void check_failed(std::string_view condition, std::string_view file, int line) {
  fmt::print(stderr, "quorra: internal error at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace quorra::inline platform
