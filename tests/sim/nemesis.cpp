#include "sim/nemesis.h"

#include <spdlog/spdlog.h>

#include "sim/autopsy.h"

namespace quorra::simulated {

const std::vector<Nemesis::Fault> Nemesis::kFaults = {
    {"kill a rank", &Nemesis::kill_rank},
    {"cut a rank's power", &Nemesis::cut_rank_power},
    {"crash mid-write", &Nemesis::crash_mid_write},
    {"crash in recovery", &Nemesis::crash_in_recovery},
    {"kill a coordinator", &Nemesis::kill_coordinator},
    {"cut all power", &Nemesis::cut_all_power},
    {"pause", &Nemesis::pause},
    {"isolate", &Nemesis::isolate_a_node},
    {"cut one way", &Nemesis::cut_one_way},
    {"partition", &Nemesis::partition},
    {"reset links", &Nemesis::reset_links},
    {"blacken links", &Nemesis::blacken_links},
    {"slow a rank", &Nemesis::slow_rank},
    {"wipe a disk", &Nemesis::wipe_disk},
    {"restore an old disk", &Nemesis::restore_old_disk},
    {"flip bits", &Nemesis::flip_bits},
    {"destroy a machine", &Nemesis::destroy_machine},
    {"fill a disk", &Nemesis::fill_disk},
    {"fail syncs", &Nemesis::fail_syncs},
    {"stop etcd", &Nemesis::stop_etcd},
    {"confuse etcd", &Nemesis::confuse_etcd},
    {"make etcd forget", &Nemesis::make_etcd_forget},
    {"turn back time", &Nemesis::turn_back_time},
    {"join a rank", &Nemesis::join_rank},
    {"drain a rank", &Nemesis::drain_rank},
    {"end a solver", &Nemesis::end_solver},
};

Nemesis::Nemesis(SimulatedStudy& study, Workload& workload, Temper temper)
    : study_(study),
      world_(study.world),
      workload_(workload),
      temper_(temper),
      gap_(world_.between(2, 30) * 100ms) {
  for (uint32_t kinds = world_.between(2, 12); kinds > 0; --kinds) {
    faults_.push_back(world_.pick(kFaults));
  }
  if (temper == Temper::kForgetful || temper == Temper::kTimeless) {
    faults_.resize(2);
    faults_.resize(5, temper == Temper::kTimeless
                          ? Fault{"suspend the leader", &Nemesis::suspend_leader}
                          : Fault{"turn back time", &Nemesis::turn_back_time});
    gap_ = 4s;
  }
  study.fabric.on_send = [this, next = study.fabric.on_send](const Node& from, const Address& to,
                                                             ByteView head, const Buffer& bulk) {
    next(from, to, head, bulk);
    strike_on_message(from);
  };
  world_.after(world_.around(gap_), [this] { waiting_for_message_ = true; });
}

// Commits and takeovers last milliseconds, and faults at random times would nearly always miss
// them. Messages come in bursts just then, so each fault follows a random message.
void Nemesis::strike_on_message(const Node& from) {
  if (!waiting_for_message_ || !world_.chance(0.03)) return;
  waiting_for_message_ = false;
  world_.after(world_.around(200us), [this, &from] {
    for (RankMachine& rank : study_.ranks) {
      if (&rank.node() == &from) speaker_ = &rank;
    }
    do strike();
    while (world_.chance(0.25));
    world_.after(world_.around(gap_), [this] { waiting_for_message_ = active_; });
  });
}

void Nemesis::strike() {
  if (!active_) return;
  RankMachine& sampled = world_.pick(study_.ranks);
  old_disks_[sampled.name()].push_back(sampled.disk().image());
  const Fault& fault = world_.pick(faults_);
  spdlog::info("FAULT: {}", fault.name);
  ++tally_[fault.name];
  (this->*fault.inject)();
  speaker_ = nullptr;
}

void Nemesis::for_a_while(Task undo, Duration at_least) {
  undos_[++undos_made_] = std::move(undo);
  const Duration typical[] = {20ms, 1s, 4s, 4s};
  world_.after(at_least + world_.around(world_.pick(typical)), [this, id = undos_made_] {
    if (auto due = undos_.extract(id)) due.mapped()();
  });
}

void Nemesis::relent() {
  spdlog::info("FAULTS END");
  active_ = false;
  for (RankMachine& rank : study_.ranks) rank.before_recovery = nullptr;
  for (auto& [id, undo] : std::exchange(undos_, {})) undo();
  study_.checker.forgive_repaired_disks();
  size_t staying = 0;
  for (RankMachine& rank : study_.ranks) {
    staying += !destroyed_.contains(rank.name()) && !drained_.contains(rank.name());
    const bool needed =
        !destroyed_.contains(rank.name()) || study_.checker.harmed().contains(rank.name());
    if (needed && !rank.node().running() && !rank.retired()) rank.start();
    if (rank.node().running()) rank.disk().reopen();
  }
  for (; staying < study_.shape.replicas; ++staying) study_.add_rank();
}

RankMachine& Nemesis::any_rank() {
  RankMachine& rank = speaker_ && world_.chance(0.5) ? *speaker_ : world_.pick(study_.ranks);
  spdlog::info("  on {}", rank.name());
  return rank;
}

CoordinatorMachine& Nemesis::any_coordinator() {
  CoordinatorMachine* leader = study_.leader();
  CoordinatorMachine& chosen =
      leader && world_.chance(0.7) ? *leader : world_.pick(study_.coordinators);
  spdlog::info("  on {}", chosen.node().address());
  return chosen;
}

Node& Nemesis::any_server() {
  return world_.chance(0.6) ? any_rank().node() : any_coordinator().node();
}

Node& Nemesis::any_node() {
  const std::vector<Solver*> solvers = workload_.running_solvers();
  if (solvers.empty() || world_.chance(0.8)) return any_server();
  Solver& solver = *world_.pick(solvers);
  spdlog::info("  on {}", solver.node().address());
  study_.checker.excuse(solver.token());
  return solver.node();
}

RankMachine* Nemesis::victim() {
  if (temper_ == Temper::kTimeless) return nullptr;
  Checker& checker = study_.checker;
  checker.forgive_repaired_disks();
  RankMachine& rank = any_rank();
  const size_t others = checker.harmed().size() - checker.harmed().count(rank.name());
  if (temper_ != Temper::kReckless && others + 1 >= study_.shape.replicas) return nullptr;
  // What is shown next was decided after etcd had been filled again, or the one after that was.
  const bool etcd_lags = forgot_at_ && checker.floor().index <= *forgot_at_ + 2;
  if (etcd_lags && only_etcd_or_disks_may_forget()) return nullptr;
  spdlog::info("  harmed");
  checker.harm(rank);
  return &rank;
}

// The limit in docs/protocol.md: the voters were once so few that lost disks could be a quorum of
// them, one of them has since been replaced, and the witness does not know of it.
bool Nemesis::only_etcd_or_disks_may_forget() const {
  const Autopsy disks(study_);
  LedgerState state(study_.layout.shards());
  std::set<RankName> once_among_few;
  for (uint64_t index = 1; index <= disks.ledger().head().index; ++index) {
    const auto before = state.voters();
    state.apply(disks.ledger().entry(index));
    for (const auto& [name, shards] : before) {
      if (before.size() <= 2 * (study_.shape.replicas - 1)) once_among_few.insert(name);
      if (once_among_few.contains(name) && !state.voters().contains(name) &&
          study_.witness.index < index) {
        return true;
      }
    }
  }
  return false;
}

bool Nemesis::may_forget() {
  study_.checker.forgive_repaired_disks();
  if (temper_ == Temper::kReckless ||
      (!study_.checker.harmed().empty() && only_etcd_or_disks_may_forget()))
    return false;
  forgot_at_ = study_.checker.floor().index;
  return true;
}

void Nemesis::restart_later(RankMachine& rank) {
  for_a_while([this, &rank] {
    if (rank.node().running() || rank.retired() || destroyed_.contains(rank.name())) return;
    spdlog::info("restarting {}", rank.name());
    world_.chance(0.5) ? rank.start() : rank.start_elsewhere();
  });
}

void Nemesis::arm_crash(RankMachine& rank) {
  rank.disk().crash_after(world_.below(12), [this, &rank] {
    spdlog::info("{} crashes", rank.name());
    rank.kill();
    // The job in hand runs on, to no effect, before the disk can be touched.
    world_.after({}, [this, &rank] {
      if (rank.node().running()) return;
      if (world_.chance(0.6)) rank.cut_power();
      restart_later(rank);
    });
  });
}

void Nemesis::kill_rank() {
  RankMachine& rank = any_rank();
  rank.kill();
  restart_later(rank);
}

void Nemesis::cut_rank_power() {
  RankMachine& rank = any_rank();
  rank.cut_power();
  restart_later(rank);
}

void Nemesis::crash_mid_write() { arm_crash(any_rank()); }

void Nemesis::crash_in_recovery() {
  RankMachine& rank = any_rank();
  rank.kill();
  rank.before_recovery = [this, &rank] { arm_crash(rank); };
  restart_later(rank);
}

void Nemesis::kill_coordinator() {
  CoordinatorMachine& machine = any_coordinator();
  world_.chance(0.5) ? machine.node().kill() : machine.node().cut_power();
  for_a_while([&machine] {
    if (!machine.node().running()) machine.start();
  });
}

void Nemesis::cut_all_power() {
  study_.cut_all_power();
  if (world_.chance(0.5)) make_etcd_forget();
  if (world_.chance(0.5)) {
    for (Solver* solver : workload_.running_solvers()) solver->kill();
  }
  for (RankMachine& rank : study_.ranks) restart_later(rank);
  for (CoordinatorMachine& machine : study_.coordinators) {
    for_a_while([&machine] { machine.start(); });
  }
}

void Nemesis::pause() {
  Node& node = any_node();
  if (node.running()) node.pause();
  for_a_while([&node] { node.resume(); });
}

void Nemesis::isolate_a_node() { isolate(any_node().address()); }

void Nemesis::isolate(const Address& address, Duration at_least) {
  study_.fabric.isolate(address);
  for_a_while([this, address] { study_.fabric.rejoin(address); }, at_least);
}

void Nemesis::cut_one_way() {
  Address from = any_node().address();
  Address to = world_.chance(0.15) ? Etcd::kAddress : any_server().address();
  if (world_.chance(0.5)) std::swap(from, to);
  study_.fabric.cut(from, to);
  for_a_while([this, from, to] { study_.fabric.heal(from, to); });
}

// Splits the servers and etcd in two. Clients still reach both sides.
void Nemesis::partition() {
  std::vector<Address> sides[2];
  world_.pick(sides).push_back(Etcd::kAddress);
  for (const auto& rank : study_.ranks) world_.pick(sides).push_back(rank.node().address());
  for (const auto& machine : study_.coordinators) {
    world_.pick(sides).push_back(machine.node().address());
  }
  const auto across = [this, left = sides[0], right = sides[1]](bool cut) {
    for (const Address& a : left) {
      for (const Address& b : right) {
        cut ? study_.fabric.cut(a, b) : study_.fabric.heal(a, b);
        cut ? study_.fabric.cut(b, a) : study_.fabric.heal(b, a);
      }
    }
  };
  across(true);
  for_a_while([across] { across(false); });
}

void Nemesis::reset_links() { study_.fabric.reset_links(any_node(), 0.6); }

void Nemesis::blacken_links() { study_.fabric.blacken_links(any_node(), 0.5); }

void Nemesis::slow_rank() {
  Node& node = any_rank().node();
  node.work_time = world_.between(1, 100) * 5ms;
  for_a_while([&node] { node.work_time = 500us; });
}

void Nemesis::wipe_disk() {
  RankMachine* rank = victim();
  if (!rank) return;
  rank->swap_disk({});
  restart_later(*rank);
}

void Nemesis::restore_old_disk() {
  RankMachine* rank = victim();
  if (!rank) return;
  auto& images = old_disks_[rank->name()];
  rank->swap_disk(images.empty() ? SimulatedDisk::Image{} : world_.pick(images));
  restart_later(*rank);
}

void Nemesis::flip_bits() {
  RankMachine* rank = victim();
  if (!rank) return;
  const std::vector<std::string> names = rank->disk().list();
  for (uint32_t flips = world_.between(1, 4); flips > 0 && !names.empty(); --flips) {
    rank->disk().flip_bit(world_.pick(names));
  }
  if (world_.chance(0.5)) return;
  rank->kill();
  restart_later(*rank);
}

void Nemesis::destroy_machine() {
  RankMachine* rank = victim();
  if (!rank) return;
  rank->cut_power();
  rank->swap_disk({});
  destroyed_.insert(rank->name());
  if (world_.chance(0.5)) for_a_while([this] { join_rank(); });
}

void Nemesis::fill_disk() {
  SimulatedDisk& disk = any_rank().disk();
  disk.capacity = disk.used_bytes() + world_.below(2000);
  for_a_while([&disk] { disk.capacity = UINT64_MAX; });
}

void Nemesis::fail_syncs() {
  SimulatedDisk& disk = any_rank().disk();
  disk.failing_syncs = true;
  for_a_while([&disk] { disk.failing_syncs = false; });
}

void Nemesis::stop_etcd() {
  study_.etcd.set_available(false);
  for_a_while([this] { study_.etcd.set_available(true); });
}

void Nemesis::confuse_etcd() {
  study_.etcd.unknown_chance = 0.3;
  for_a_while([this] { study_.etcd.unknown_chance = 0; });
}

void Nemesis::make_etcd_forget() {
  if (!may_forget()) return;
  if (world_.chance(0.3)) return study_.etcd.forget_everything();
  study_.etcd.forget(1 + world_.below(world_.chance(0.5) ? 3 : 30));
}

// The worst case for a takeover, which chance alone would take millions of seeds to arrange. Some
// ranks are left behind; later etcd and as many disks as may be go back to that moment, the
// coordinators restart, the ranks that remember are cut off, and those that were left behind
// return.
void Nemesis::turn_back_time() {
  std::map<RankMachine*, SimulatedDisk::Image> then;
  std::vector<RankMachine*> left_behind;
  for (RankMachine& rank : study_.ranks) then[&rank] = rank.disk().image();
  for (size_t count = std::max<size_t>(1, (study_.ranks.size() - 1) / 2); count > 0; --count) {
    left_behind.push_back(&any_rank());
    left_behind.back()->kill();
  }
  for_a_while(
      [=, this, changes = study_.etcd.changes()]() mutable {
        if (active_ && may_forget()) {
          study_.etcd.forget_since(changes);
          for (CoordinatorMachine& machine : study_.coordinators) machine.start();
          for (uint32_t tries = 0; tries < study_.shape.replicas; ++tries) {
            RankMachine* rank = victim();
            if (!rank) continue;
            rank->swap_disk(then[rank]);
            left_behind.push_back(rank);
          }
          for (RankMachine& rank : study_.ranks) {
            if (std::ranges::count(left_behind, &rank) == 0) isolate(rank.node().address(), 3s);
          }
        }
        for (RankMachine* rank : left_behind) {
          if (!rank->retired() && !destroyed_.contains(rank->name())) rank->start();
        }
      },
      2s);
}

// It wakes sure that it still leads. etcd may agree, and ranks that know better may be cut off.
void Nemesis::suspend_leader() {
  Node& node = any_coordinator().node();
  if (!node.running()) return;
  node.suspend();
  if (world_.chance(0.5)) isolate(any_rank().node().address(), 4s);
  for_a_while(
      [this, &node, changes = study_.etcd.changes()] {
        if (active_ && world_.chance(0.7)) study_.etcd.forget_since(changes);
        node.resume();
      },
      4s);
}

void Nemesis::join_rank() {
  if (study_.ranks.size() < 9) study_.add_rank();
}

void Nemesis::drain_rank() {
  const RankName name = any_rank().name();
  drained_.insert(name);
  study_.viewer.submit({Drain{name}}, [](const auto&, auto&) {});
  if (world_.chance(0.5)) for_a_while([this] { join_rank(); });
}

void Nemesis::end_solver() {
  const std::vector<Solver*> solvers = workload_.running_solvers();
  if (solvers.empty()) return;
  Solver& solver = *world_.pick(solvers);
  if (world_.chance(0.3)) return solver.abandon();
  if (world_.chance(0.3)) solver.node().cut_power();
  solver.kill();
}

}  // namespace quorra::simulated
