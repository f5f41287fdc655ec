#pragma once

#include <mutex>
#include <thread>

#include "cluster/roster/roster.h"
#include "coordinator/coordinator.h"

namespace quorra::cli {

// Has a leader apply the settings of a study file that was started without waiting, and tell the
// roster how many runs the ledger has. It also sees that this host's table has the ledger's rows.
// Create it on the coordinator's loop. It works on a thread of its own, since it calls the other
// hosts first.
class Revisions {
 public:
  Revisions(Loop& loop, coordinator::Coordinator& coordinator, study::StudyDirectory directory);

 private:
  struct Seen {
    protocol::Settings present;
    protocol::Settings from_study_file;
    protocol::Rows rows;
    bool is_ready = false;  // the ranks have had time to say what room they have
  };

  void look(const coordinator::Health& health, Time now);
  void work(const std::stop_token& stop);
  void follow(const Seen& seen, const std::stop_token& stop);
  void keep_table(const protocol::Rows& rows);
  bool has_changes(const Seen& seen);

  const study::StudyDirectory directory_;
  Time last_not_serving_;
  std::mutex mutex_;
  std::optional<Seen> seen_;  // while it serves

  // Only for the thread.
  std::optional<cluster::Roster> roster_;
  uint64_t version_ = 0;                          // of the roster's texts
  std::optional<protocol::Settings> wanted_;      // by those, until they are refused
  std::optional<cluster::StudyTexts> sound_;      // the last texts that had the ledger's rows
  std::pair<uint64_t, protocol::Rows> compared_;  // their version, and those rows

  Ticker ticker_;
  std::jthread thread_;
};

}  // namespace quorra::cli
