// Starts one host of a study that exists. Throws UserError.
#pragma once

#include <string>

#include "cli/start/decision.h"

namespace quorra::cli {

enum class Wait : uint8_t {
  kUntilListening,
  kUntilReady,
  kUntilStopped,  // as a batch job must, which ends when its command does; the host then stops
};

// `invitation` may be empty. False if a stop signal came before the host was ready.
bool start_host(const std::string& path, const std::string& invitation, const Request& request,
                Wait wait);

}  // namespace quorra::cli
