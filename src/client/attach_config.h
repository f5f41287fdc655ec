#pragma once

#include <quorra/quorra.h>

#include "platform/env/network.h"
#include "protocol/ledger/entry.h"
#include "study/directory/directory.h"

namespace quorra::client {

// The settings of one attempt. The first MPI rank works them out from its options, its environment
// and the study, and broadcasts them to the others.
struct AttachConfig {
  std::string dir;
  study::Layout layout;
  protocol::Admit attempt;
  double patience_s = 0;
  uint64_t memory_bytes = 0;
  uint32_t threads = 1;      // that code its values
  std::string notify;        // where the FinishNotice goes, or empty
  uint32_t claim_token = 0;  // of attempt.claim
  bool over_memory = false;  // the run must be spilled, or else be unbuffered
  // Only its codes can take it over, so it is spilled only if they do.
  bool may_yet_fit = false;
  std::string timeline;
  std::string model;  // see study::kModelVariable
  std::string
      replay;  // the directory of the replay that it is part of, if any: it then sends nothing
  QUORRA_FIELDS(dir, layout, attempt, patience_s, memory_bytes, threads, notify, claim_token,
                over_memory, may_yet_fit, timeline, model, replay)
};

// Accepts null, and the options of any version of the header.
quorra_options complete_options(const quorra_options* options);

// These throw UserError.
RunId choose_run(const quorra_options& options);
std::string choose_dir(const quorra_options& options);
// What $QUORRA_RELAY puts in place of the study's relays, if it is set. Each rank reads its own.
std::optional<std::vector<Address>> choose_relays();
AttachConfig make_attach_config(const quorra_options& options,
                                const study::StudyDirectory& directory, RunId run, int ranks);

}  // namespace quorra::client
