#include "sim/census.h"
#include "estimator/estimator.h"

#include <fmt/core.h>

namespace quorra::simulated {
namespace {

// Without the cost of decoding it.
template <class... Kinds>
bool is_one_of(ByteView head) {
  static const std::array kTags = {encode(wire::Message(Kinds{})).front()...};
  return !head.empty() && std::ranges::count(kTags, head.front()) > 0;
}

}  // namespace

Census::Census(SimulatedStudy& study, Workload& workload)
    : study_(study),
      workload_(workload),
      ticker_(study.add_node("census"), 500ms, [this] { look(); }) {
  study.fabric.on_send = [this, next = study.fabric.on_send](const Node& from, const Address& to,
                                                             ByteView head, const Buffer& payload) {
    next(from, to, head, payload);
    if (is_one_of<wire::OpenStream, wire::Values, wire::Handoff, wire::Rest, wire::Lead,
                  wire::Entries>(head) ||
        (study_.shape.record_bytes != Shape().record_bytes && is_one_of<wire::Report>(head))) {
      overhear(from, to, decode<wire::Message>(head), payload.size());
    }
  };
}

void Census::overhear(const Node& from, const Address& to, const wire::Message& message,
                      size_t payload) {
  const Time now = study_.world.now();
  std::visit(protocol::Overloaded{
                 [&](const wire::OpenStream& opening) {
                   if (opening.handoffs.empty()) return;
                   handing_off_.emplace(from.address(), to);
                   seen_.handoff_from_several_machines |=
                       from.address().find("part") != Address::npos;
                 },
                 [&](const wire::Values& values) {
                   if (std::ranges::count(values.encodings, wire::Encoding::kSparse) == 0) return;
                   seen_.sparse_part = true;
                   seen_.sparse_handoff |= handing_off_.contains({from.address(), to});
                 },
                 [&](const wire::Handoff&) { seen_.handoff_fetched |= payload > 0; },
                 [&](const wire::Rest& rest) {
                   seen_.rest = true;
                   resting_until_ = now + rest.ms * 1ms;
                 },
                 [&](const wire::Lead& lead) {
                   if (std::exchange(term_, std::max(term_, lead.term)) >= lead.term) return;
                   seen_.new_leader_with_handoffs |= !study_.keepers().empty();
                   seen_.new_leader_with_rests |= now < resting_until_;
                   seen_.snapshot_in_etcd |= !study_.etcd.peek_under("ledger/snapshot").empty();
                 },
                 [&](const wire::Entries& entries) {
                   const bool from_a_rank = from.address().starts_with("rank");
                   (from_a_rank ? seen_.snapshot_to_a_leader : seen_.snapshot_to_a_rank) |=
                       entries.excerpt.snapshot.has_value();
                 },
                 [&](const wire::Report& report) { seen_.record_refused |= report.refused != 0; },
                 [](const auto&) {},
             },
             message);
}

void Census::look() {
  const CoordinatorMachine* leader = study_.leader();
  if (!leader) return;
  const coordinator::Health health = leader->health();
  const bool handoffs = !study_.keepers().empty();
  seen_.budget_full |= health.waiting_for.find("server.handoff_disk") != std::string::npos;
  seen_.kept_disk_spent |= health.waiting_for.find("server.kept_disk") != std::string::npos;
  seen_.overflow_spent |= health.waiting_for.find("server.overflow_memory") != std::string::npos;
  for (const coordinator::RankHealth& rank : health.ranks) look_at(rank, handoffs);
  for (const Solver* solver : workload_.running_solvers()) {
    seen_.unbuffered_waited |=
        solver->unbuffered() && solver->sealed() && !health.late_shards.empty();
  }
}

void Census::look_at(const coordinator::RankHealth& rank, bool handoffs) {
  using State = coordinator::RankHealth::State;
  seen_.shed |= rank.state == State::kSlow;
  seen_.overflow |= rank.stats.overflow_bytes > 0;
  const auto machine = std::ranges::find(study_.ranks, rank.card.name, &RankMachine::name);
  if (machine == study_.ranks.end()) return;
  LastUp& last = last_up_[rank.card.name];
  if (rank.state == State::kDown) return void(last.silent_since = true);
  const LastUp now{{&machine->node(), machine->node().process()}, rank.primaries};
  seen_.primary_woke |= handoffs && last.silent_since && last.process == now.process &&
                        now.primaries < last.primaries;
  last = now;
}

bool Census::has_a_round_inside_an_epoch() const {
  const study::Layout& layout = study_.layout;
  const auto estimator = estimator::make_estimator(layout.estimator, layout.fields[0].precision);
  const std::span<const protocol::EpochRecord> epochs = study_.checker.epochs();
  return std::ranges::adjacent_find(epochs, [&](const auto& before, const auto& after) {
           return estimator->next_round(0, before.runs) < after.runs;
         }) != epochs.end();
}

Tally Census::tally() const {
  const Shape& shape = study_.shape;
  Tally tally;
  const auto note = [&](std::string_view situation, bool arose) {
    tally[fmt::format("(studies {})", situation)] = arose;
  };
  for (const uint32_t replicas : {1, 2, 3}) {
    note(fmt::format("that fetched a handoff, with replicas = {}", replicas),
         seen_.handoff_fetched && shape.replicas == replicas);
  }
  using estimator::EstimatorKind;
  for (const EstimatorKind kind : {EstimatorKind::kBracketed, EstimatorKind::kStated}) {
    const bool round = shape.estimator == kind && has_a_round_inside_an_epoch();
    note(fmt::format("with a round inside an epoch, {}", name_of(kind)), round);
    note(fmt::format("with a round inside an epoch, {}, and a fetched handoff", name_of(kind)),
         round && seen_.handoff_fetched);
  }
  note("with a handoff from a run on several machines", seen_.handoff_from_several_machines);
  note("with fields of differing steps, an empty slab and a fetched handoff",
       seen_.handoff_fetched && shape.second_steps % shape.steps != 0 &&
           study_.layout.places[1].cells_in({shape.shards - 1, shape.shards}) == 0);
  note("with sparse parts", seen_.sparse_part);
  note("with sparse parts in a handoff", seen_.sparse_handoff);
  note("with resting solvers", seen_.rest);
  note("whose leader changed while solvers rested", seen_.new_leader_with_rests);
  note("whose leader changed with handoffs outstanding", seen_.new_leader_with_handoffs);
  note("that lost a host as soon as all was said to be well", seen_.host_lost);
  note("that lost one of uneven hosts", seen_.host_lost && shape.ranks_on_first_host > 0);
  note("in which a rank caught up from a snapshot", seen_.snapshot_to_a_rank);
  note("in which a new leader fetched a rank's snapshot", seen_.snapshot_to_a_leader);
  note("whose leader changed with a snapshot in etcd", seen_.snapshot_in_etcd);
  note("that shed a rank", seen_.shed);
  note("in which a late primary woke during its replacement", seen_.primary_woke);
  note("in which a run too big to keep met a late shard", seen_.unbuffered_waited);
  const auto any_solver = [this](auto is_so) { return std::ranges::any_of(study_.solvers, is_so); };
  note("that counted a run which was sent again from its spill",
       any_solver([](const Solver& one) { return one.counted() && one.disk.bytes_read > 0; }));
  note("that counted a run whose spill filled its disk",
       any_solver([](const Solver& one) { return one.counted() && one.spill_failed(); }));
  note("that waited for a full handoff budget", seen_.budget_full);
  note("in which a rank refused a record as too large", seen_.record_refused);
  note("with overflow", seen_.overflow);
  note("with overflow and a fetched handoff", seen_.overflow && seen_.handoff_fetched);
  note("with scenarios", study_.shape.scenarios > 1);
  note("that waited for room for kept values", seen_.kept_disk_spent);
  note("that waited for memory for overflow", seen_.overflow_spent);
  note("whose export waited for a shard, and got it",
       std::ranges::any_of(workload_.exports(),
                           [](const Export& each) { return each.complete() && each.waited(); }));
  note("short of descriptors", shape.limits_descriptors());
  note("that refused a run for its mesh",
       std::ranges::any_of(study_.solvers, [](const Solver& solver) {
         return solver.outcome() && is_for_mesh(*solver.outcome());
       }));
  return tally;
}

}  // namespace quorra::simulated
