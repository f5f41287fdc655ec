// The datagram by which a solver tells the launcher that it has no more to compute. It does not go
// through the servers, which may be slow or out just then. Nothing depends on its arriving.
#pragma once

#include <string>

#include "platform/base/codec.h"
#include "study/ids.h"

namespace quorra::study {

// The launcher sets it to "KEY@HOST:PORT".
constexpr char kNotifyVariable[] = "QUORRA_NOTIFY";

struct FinishNotice {
  std::string key;
  RunId run = 0;
  uint32_t attempt = 0;
  uint32_t ranks = 0;
  // How many more processes like its ranks the fullest of its machines has memory for.
  uint32_t spare_ranks = 0;
  uint32_t attached_ms = 0;
  uint32_t in_calls_ms = 0;  // of that time, in attach and send, on the rank that waited least
  QUORRA_FIELDS(key, run, attempt, ranks, spare_ranks, attached_ms, in_calls_ms)
};

}  // namespace quorra::study
