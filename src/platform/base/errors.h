#pragma once

#include <stdexcept>
#include <string_view>

namespace quorra::inline platform {

// A mistake that the user can mend. The message gives the fact, the consequence and the remedy.
class UserError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Bytes from the network or a disk that are not what their format promises.
class CorruptData : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] void check_failed(std::string_view condition, std::string_view file, int line);

}  // namespace quorra::inline platform

// An internal invariant, enabled in every build: a node stops rather than give a wrong answer.
// Never use it on input.
#define QUORRA_CHECK(condition) \
  ((condition) ? void() : ::quorra::check_failed(#condition, __FILE__, __LINE__))
