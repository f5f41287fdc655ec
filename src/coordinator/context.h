#pragma once

#include <algorithm>

#include "coordinator/coordinator.h"
#include "protocol/ledger/ledger.h"
#include "protocol/wire/inbound_channels.h"

namespace quorra::coordinator {

// What the parts of one leader share, for one term. The parts never call each other back: one that
// learns something calls `changed`, and soon afterwards every part takes its next step.
struct LeaderContext {
  Loop& loop;
  protocol::InboundChannels& inbound;
  const CoordinatorConfig& config;
  Task changed;
  // Asked before publishing up to this entry. False until the high-water mark shows that the study
  // has begun, has outgrown voters who could all go back in time, and has counted these runs. A
  // later leader might otherwise found it again, or believe old disks. `changed` then follows.
  std::function<bool(uint64_t index)> may_publish;
  // Likewise, before a solver is told that this published epoch has counted its run. It is also
  // false while a copy of that epoch is known to be lost.
  std::function<bool(Epoch epoch)> may_acknowledge;

  protocol::Ledger ledger;
  Term term = 0;  // 0 until etcd's ledger has been read

  Time now() const { return loop.now(); }
  const protocol::LedgerState& appended() const { return ledger.appended(); }
  const protocol::LedgerState& published() const { return ledger.published(); }
  protocol::Head published_head() const { return ledger.head_at(published().index()); }
  // A leader serves once an entry of its own term is published, because that also publishes
  // everything that earlier leaders may have shown.
  bool serving() const { return term != 0 && published_head().term == term; }

  // What the ledger asks for. A raise is acted on at once, and a lowering only once it is
  // published, because a later leader could otherwise take it back.
  uint32_t replicas() const { return std::max(appended().replicas(), published().replicas()); }
  // How many holders each shard should have.
  uint32_t copies_wanted() const {
    if (!appended().replicas_asked().may_keep_one_copy) return replicas();
    const auto& members = appended().members();
    const auto stays = [](const auto& member) { return !member.second.draining; };
    return members.size() > 1 && std::ranges::count_if(members, stays) == 1 ? 1 : replicas();
  }
  // How many must have a run before it counts. One is enough only once the ranks that leave hold
  // nothing, or a run could be left with one of those alone.
  uint32_t copies_to_commit() const {
    return appended().loads().size() == 1 ? copies_wanted() : replicas();
  }
};

}  // namespace quorra::coordinator
