#include "sim/cluster.h"

#include <spdlog/spdlog.h>

#include "rank/herald.h"

namespace quorra::simulated {
namespace {

// scripts/scenarios sets it, to show that no scenario holds only by the luck of its seeds.
uint64_t seed_offset() {
  const char* variation = std::getenv("SCENARIO_VARIATION");
  return variation ? std::stoull(variation) << 32 : 0;
}

}  // namespace

static study::Layout layout_of_release(const Cluster& cluster) {
  study::Layout layout = cluster.layout;
  layout.estimator.stays_slotted = cluster.shape.begins_slotted && !cluster.shape.is_upgraded;
  return layout;
}

RankMachine::RankMachine(Cluster& cluster, size_t index)
    : cluster_(cluster),
      name_(fmt::format("rank-{}", index)),
      host_(cluster.shape.host_of_rank(index)),
      disk_(cluster.world),
      node_(&cluster.add_node(name_)) {}

void RankMachine::start() {
  retired_ = destroyed_ = false;
  node_->start([this]() -> std::shared_ptr<void> {
    disk_.reopen();
    if (before_recovery) std::exchange(before_recovery, nullptr)();
    if (!keepsake_) keepsake_ = std::make_shared<Bytes>(128);
    try {
      const std::shared_ptr<rank::Rank> started = rank::start_rank(
          *node_, *node_, disk_, cluster_.contacts,
          {.card = {name_, node_->address(), host_, dir()},
           .study_id = kStudyId,
           .layout = layout_of_release(cluster_),
           .divide_memory =
               [this, overflow = overflow_bytes](const study::MemoryDemand& demand) {
                 const uint32_t most = most_loaded(demand.ranks_on_host);
                 const bool from_disk = cluster_.shape.from_disk;
                 const bool squeezes =
                     from_disk && demand.primaries.size() > most && !demand.disk_exhausted;
                 return study::MemoryBudget{
                     .most_loaded = most,
                     .states_in_memory = squeezes ? std::optional(most - 1) : std::nullopt,
                     .staging = cluster_.shape.staging_bytes(),
                     .buffered_staging = cluster_.shape.buffered_staging,
                     .largest_run = cluster_.shape.largest_run,
                     .records = cluster_.shape.record_bytes,
                     .overflow = std::min(overflow, cluster_.shape.overflow_bytes),
                     .waits_at_overflow = !from_disk};
               },
           .handoff_bytes = cluster_.shape.handoff_bytes,
           .kept_disk = cluster_.shape.kept_disk,
           .checkpoint_log_ratio =
               checkpoint_log_ratio.value_or(cluster_.shape.checkpoint_log_ratio),
           .runs_worth_a_state = cluster_.shape.runs_worth_a_state,
           .unindexed_bytes = cluster_.shape.unindexed_bytes,
           .disk_reserve = disk_reserve.value_or(cluster_.shape.disk_reserve),
           .disk_spare = cluster_.shape.disk_spare,
           .ledger_room = cluster_.shape.disk_spare,
           .ledger_log_bytes = cluster_.shape.ledger_log_bytes,
           .descriptor_limit = cluster_.shape.rank_descriptors,
           .keepsake = *keepsake_,
           .on_exit = [this, in_use = keepsake_](const std::string& failure) { stop(failure); }});
      rank_ = started;
      return started;
    } catch (const DiskError& error) {
      stop(error.what());
      return nullptr;
    }
  });
}

uint32_t RankMachine::most_loaded(uint32_t ranks_on_host) const {
  const Shape& shape = cluster_.shape;
  if (!shape.loaded_shards) return UINT32_MAX;
  uint32_t meant_for = 0;
  for (size_t index = 0; index < shape.ranks; ++index)
    meant_for += shape.host_of_rank(index) == host_;
  const uint32_t of_host = *shape.loaded_shards * (meant_for ? meant_for : shape.ranks_per_host);
  return std::max(of_host / ranks_on_host, 1u);
}

void RankMachine::start_slowly(Duration reading, bool hangs) {
  retired_ = destroyed_ = false;
  node_->start([this, hangs] {
    disk_.reopen();
    const auto work_done = [hangs, work = Duration(1ms)]() mutable {
      return hangs ? work : ++work;
    };
    return std::make_shared<rank::Herald>(*node_, *node_, cluster_.contacts, name_, work_done);
  });
  node_->after(reading, [this] {
    cluster_.world.after({}, [this, reader = std::pair(node_, node_->process())] {
      if (reader == std::pair(node_, node_->process())) start();
    });
  });
}

void RankMachine::start_elsewhere() {
  node_->kill();
  node_ = &cluster_.add_node(name_);
  start();
}

void RankMachine::stop(const std::string& failure) {
  if (!node_->running()) return;
  spdlog::info("{} exits: {}", name_, failure);
  node_->kill();
  retired_ = failure.empty();
  if (!retired_) failed_ = {node_, node_->process()};
  cluster_.world.after(1s, [this, ended = std::pair(node_, node_->process())] {
    if (ended == failed_ && restarting()) start();
  });
}

bool RankMachine::keeps_handoffs() const {
  return std::ranges::any_of(disk_.names(),
                             [](const std::string& name) { return name.starts_with("handoff-"); });
}

void RankMachine::close(Duration time_for_checkpoints) {
  const bool obliges = node_->running() && !node_->paused();
  kill();
  if (const auto rank = rank_.lock(); rank && obliges) rank->close(time_for_checkpoints);
}

void RankMachine::cut_power() {
  node_->cut_power();
  disk_.cut_power();
  lose_supervisor();
}

void RankMachine::lose_supervisor() { keepsake_.reset(); }

void RankMachine::swap_disk(const SimulatedDisk::Image& image) {
  kill();
  disk_.restore(image);
}

void RankMachine::destroy() {
  cut_power();
  swap_disk({});
  destroyed_ = true;
}

CoordinatorMachine::CoordinatorMachine(Cluster& cluster, std::string name)
    : cluster_(cluster),
      name_(std::move(name)),
      node_(cluster.add_node(name_)),
      store_(cluster.etcd.client(node_)) {}

void CoordinatorMachine::start() {
  const Shape& shape = cluster_.shape;
  node_.start([&] {
    auto coordinator = coordinator::start_coordinator(
        node_, node_, *store_, own_mark_ ? *own_mark_ : cluster_.high_water_mark,
        {.card = {name_, node_.address(), "host-" + name_, "/data/" + name_},
         .layout = layout_of_release(cluster_),
         .replicas = {shape.replicas, shape.may_keep_one_copy},
         .defined_at = [this] { return defined_at; },
         .settings = {.run_count = shape.runs, .concurrency = shape.runs, .max_attempts = 1000},
         .buffered_staging = shape.buffered_staging,
         .rank_timeout = shape.rank_timeout,
         .least_hedge = shape.least_hedge,
         .bytes_soon_copied = shape.moves_are_costly ? 0 : UINT64_MAX,
         .silence_timeout = shape.silence_timeout,
         .step_timeout = shape.step_timeout,
         .descriptor_limit = shape.coordinator_descriptors,
         .ledger_log_bytes = shape.ledger_log_bytes});
    coordinator_ = coordinator.get();
    return coordinator;
  });
}

void CoordinatorMachine::call(std::function<void(coordinator::Coordinator&)> task) {
  node_.after({}, [this, task = std::move(task)] { task(*coordinator_); });
}

Cluster::Cluster(const Shape& study)
    : shape(study), layout(study.layout()), world(study.seed + seed_offset()) {
  world.creep = 1ns;
  if (!shape.high_water_mark_rises) high_water_mark.ceiling = 1;
  while (coordinators.size() < shape.coordinators) {
    coordinators.emplace_back(*this, fmt::format("coordinator-{}", coordinators.size())).start();
    contacts.addresses.push_back(coordinators.back().node().address());
  }
  while (ranks.size() < shape.ranks) add_rank();
}

Cluster::~Cluster() {
  fabric.on_send = nullptr;
  for (Node& node : nodes) node.start([] { return nullptr; });
}

Node& Cluster::add_node(const std::string& name) {
  return nodes.emplace_back(fabric, fmt::format("{}:{}", name, nodes.size()));
}

RankMachine& Cluster::add_rank() {
  ranks.emplace_back(*this, ranks.size()).start();
  return ranks.back();
}

std::vector<RankMachine*> Cluster::keepers() {
  std::vector<RankMachine*> found;
  for (RankMachine& rank : ranks) {
    if (rank.keeps_handoffs()) found.push_back(&rank);
  }
  return found;
}

CoordinatorMachine* Cluster::leader() {
  for (CoordinatorMachine& machine : coordinators) {
    if (!machine.node().paused() && machine.health().leading) return &machine;
  }
  return nullptr;
}

}  // namespace quorra::simulated
