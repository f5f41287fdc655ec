#include "sim/solver.h"

#include <fmt/core.h>

#include "client/footprint.h"

namespace quorra::simulated {
namespace {

Buffer values_of(const Cluster& cluster, RunId run, Token token, SlabIndex slab,
                 study::ShardRange block) {
  const study::Layout& layout = cluster.layout;
  Bytes bytes;
  Encoder encoder(bytes);
  const study::Place& place = layout.place_of(layout.field_of(slab));
  for (uint64_t cell = place.first_cell(block.first); cell < place.first_cell(block.end); ++cell) {
    if (!cluster.shape.attaches(token, cell)) continue;
    const double value = cluster.shape.value_of(run, token, slab, cell);
    layout.value_bytes_of(slab) == sizeof(float) ? encoder.put(static_cast<float>(value))
                                                 : encoder.put(value);
  }
  return Buffer::copy_of(bytes);
}

// What libquorra gives to the sender of this block.
client::SlabValues slab_of(const Cluster& cluster, RunId run, Token token, SlabIndex slab,
                           study::ShardRange block, client::SlabCoder& coder) {
  const study::Layout& layout = cluster.layout;
  const Buffer values = values_of(cluster, run, token, slab, block);
  const bool is_binned = layout.fields[layout.field_of(slab)].error.has_value();
  if (!cluster.shape.outside)
    return is_binned ? coder.code(slab, values.view()) : client::SlabValues{slab, values};
  const study::Place& place = layout.place_of(layout.field_of(slab));
  std::vector<client::Piece> pieces;
  for (uint32_t cell = 0; cell < place.cells_in(block); ++cell) {
    if (cluster.shape.attaches(token, place.first_cell(block.first) + cell))
      pieces.push_back({cell, 1});
  }
  const std::span<const client::Piece> of_one_rank = pieces;
  const client::PresentCells present(place, block, {&of_one_rank, 1});
  const client::PartialBlock partial(layout, block, slab, present, values.view(),
                                     *cluster.shape.outside);
  if (is_binned) return partial.coded(coder);
  return partial.sparse(Buffer::allocate(place.cells_in(block) * layout.value_bytes_of(slab)));
}

// The cells lie in a row. Each mesh begins its numbering one cell further along.
study::MeshFingerprint fingerprint_of(const study::Layout& layout, MeshId mesh) {
  study::Fingerprinter fingerprinter;
  for (uint64_t cell = 0; cell < layout.places[0].cells; ++cell) {
    const double centre[] = {static_cast<double>((cell + mesh) % layout.places[0].cells)};
    fingerprinter.add(cell, centre);
  }
  return fingerprinter.finish(1);
}

}  // namespace

Solver::Solver(Cluster& cluster, Checker& checker, RunId run, Options options)
    : disk(cluster.world),
      cluster_(cluster),
      checker_(checker),
      run_(run),
      options_(options),
      node_(cluster.add_node(fmt::format("run-{}", run))),
      token_(cluster.world.random() | 1) {
  options_.senders = std::min(options.senders, cluster.layout.shards());
  checker.started(token_, run, options.mesh);
  if (options.unbuffered) checker.excuse(token_);
  protocol::Admit admit{run, token_, options.claim, options.unbuffered};
  if (options.mesh) admit.mesh = fingerprint_of(cluster.layout, *options.mesh);
  link_.emplace(node_, node_, cluster.contacts, wire::Attach{admit, options_.senders},
                client::AttemptLink::Handlers{
                    [this](const wire::Admitted& admitted) { begin(admitted); },
                    [this](const client::Directions& directions) { hear(directions); },
                    [this](const wire::Outcome& outcome) { end(outcome); }});
}

void Solver::begin(const wire::Admitted& admitted) {
  checker_.admitted(token_);
  const study::Layout& layout = cluster_.layout;
  for (uint32_t part = 0; part < options_.senders; ++part) {
    client::Sender::Options options{token_, layout.block(part, options_.senders)};
    // Half of the solvers take the study for a large one, and call no rank until they are due.
    options.concurrency = token_ & 2 ? 1000 : admitted.concurrency;
    options.most_kept_code_bytes = options_.most_kept_code_bytes;
    const uint64_t slab_bytes = layout.run_bytes(options.block) / layout.slabs();
    if (options_.unbuffered) {
      options.keep_bytes = slab_bytes;
    } else if (options_.spills) {
      options.spill = {.file = disk.create(std::to_string(part)), .above = slab_bytes};
      options.spill->on_failed = [this](const std::string&) { spill_failed_ = true; };
    }
    if (options_.spread && part > 0)
      machines_.push_back(&cluster_.add_node(fmt::format("run-{}-part-{}", run_, part)));
    Node& node = *machines_.back();
    coders_.emplace_back(layout, options.block);
    senders_.emplace_back(node, node, cluster_.contacts, layout, admitted.routes, options);
  }
  schedule_step();
}

// As in libquorra, the senders are told at the solver's next call, or at once if it waits in one.
void Solver::hear(const client::Directions& directions) {
  directions_ = directions;
  if (options_.unbuffered || sealed()) pass_directions_on();
}

void Solver::pass_directions_on() {
  if (const auto directions = std::exchange(directions_, std::nullopt)) {
    for (uint32_t part = 0; part < options_.senders; ++part)
      tell_sender(part, [directions](client::Sender& sender) { sender.follow(*directions); });
  }
}

void Solver::tell_sender(uint32_t part, std::function<void(client::Sender&)> task) {
  if (part == 0 || !options_.spread) return task(senders_[part]);
  machines_[part]->after({}, [this, part, task = std::move(task)] { task(senders_[part]); });
}

void Solver::go_on(std::optional<uint32_t> steps) {
  options_.stop_after_steps = steps ? steps_sent_ + *steps : UINT32_MAX;
  if (admitted()) schedule_step();
}

void Solver::schedule_step() {
  if (steps_sent_ >= std::min(options_.stop_after_steps, cluster_.shape.steps)) return;
  if (std::exchange(computing_, true)) return;
  node_.after(options_.steady ? options_.step_time : cluster_.world.around(options_.step_time),
              [this] { send_step(); });
}

void Solver::send_step() {
  computing_ = false;
  pass_directions_on();
  const study::Layout& layout = cluster_.layout;
  for (uint32_t field = 0; field < layout.fields.size(); ++field) {
    const uint32_t first_step = cluster_.shape.steps - layout.fields[field].steps;
    if (steps_sent_ < first_step) continue;
    const SlabIndex slab = layout.slab_index(field, steps_sent_ - first_step);
    ++slabs_sent_;
    for (uint32_t part = 0; part < options_.senders; ++part) {
      const client::SlabValues made = slab_of(cluster_, run_, token_, slab,
                                              layout.block(part, options_.senders), coders_[part]);
      tell_sender(part, [=](client::Sender& sender) { sender.add({made}); });
    }
  }
  link_->advance(slabs_sent_);
  if (++steps_sent_ < cluster_.shape.steps) return schedule_step();
  checker_.sealed(token_);
  link_->seal();
}

void Solver::kill() {
  checker_.excuse(token_);
  for (Node* machine : machines_) machine->kill();
}

void Solver::abandon() {
  checker_.excuse(token_);
  node_.after({}, [this] { link_->abandon("the solver gave up"); });
}

void Solver::end(const wire::Outcome& outcome) {
  outcome_ = outcome;
  for (Node* machine : machines_) machine->kill();
  checker_.told(token_, outcome);
}

}  // namespace quorra::simulated
