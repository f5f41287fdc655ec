// Direct sending from every solver rank, against the shuffle that Quorra uses. Both go over the
// real network layer into the same receivers, which stage each timestep in cell order, check it and
// drop it. Nothing is folded. journal/redistribution.md has the results.
#pragma once

#include <atomic>

#include "platform/os/credentials.h"
#include "study/layout.h"
#include "synthetic/attempt.h"

namespace quorra::direct_sending {

struct Trial {
  study::Layout layout{.places = {{.cells = 8'000'000}}, .fields = {{.steps = 20}}};
  uint32_t servers = 48;
  uint32_t runs = 6;
  int solver_ranks = 64;
  bool direct = false;
  bool scattered = false;
  Credentials credentials{"experiment", "a secret that guards nothing but loopback"};
  std::vector<std::string> addresses;

  uint64_t first_cell(uint32_t server) const {
    return layout.places[0].first_cell(layout.block(server, servers).first);
  }
};

// In memory that all the processes share.
struct Tally {
  std::atomic<uint64_t> connections;
  std::atomic<uint64_t> frames;
  std::atomic<uint64_t> index_bytes;  // that the receivers keep
  std::atomic<double> attach_cpu_s;
  std::atomic<double> send_cpu_s;
  std::atomic<double> receive_cpu_s;
};

// The head of a link's first frame. If the link's cells are not consecutive, the payload lists
// their offsets in the server's block. Every later frame is one step's values.
struct Opening {
  uint32_t run = 0;
  uint32_t first_offset = 0;
  QUORRA_FIELDS(run, first_offset)
};

inline float value_at(uint64_t cell) { return static_cast<float>(cell); }

inline double thread_cpu_s() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// Returns once it has had every step of every run.
void receive(const Trial& trial, uint32_t server, Tally& tally,
             const std::function<void(const std::string& address)>& on_listening);
// One solver rank's whole run.
void send(const Trial& trial, uint32_t run, const synthetic::Rank& rank, Tally& tally);

}  // namespace quorra::direct_sending
