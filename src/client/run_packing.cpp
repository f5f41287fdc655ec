// How RunWriter turns the values of a send into parts for the transport, and which it refuses.
#include <fmt/core.h>

#include <cmath>

#include "client/run_writer.h"
#include "study/dry_value.h"

namespace quorra::client {
namespace {

// Values that are about to be coded should stay in the cache. Others will not be read for long.
Stores stores_for(const study::Field& field) {
  return field.error ? Stores::kCached : Stores::kStreamed;
}

}  // namespace

study::CellValues RunWriter::completed(uint32_t index, study::CellValues values) {
  const study::Source& source = layout().sources[index];
  const bool has_outside = shuffles_.at(source.place).has_outside();
  if (!source.missing && (!has_outside || workings_->adds_outside(index))) return values;
  filled_.resize(study::size_of(values) + has_outside);
  if (source.missing) {
    fill_missing(source, values, filled_);
  } else {
    std::visit([&](auto span) { std::ranges::copy(span, filled_.begin()); }, values);
  }
  if (has_outside) filled_.back() = source.outside.value();
  return std::span<const double>(filled_);
}

Workings::Outlet RunWriter::outlet() {
  const auto hand_over_result = [this](auto make) {
    wait_for_room();
    std::optional<Packed> packed;
    const Result failure = failure_of([&] { packed = make(); });
    hand_over(failure, 0, std::move(packed));
  };
  return {[=, this](Send send, study::CellValues values) {
            hand_over_result([&] { return take(send, values); });
          },
          [=, this](uint32_t field, uint32_t step, study::CellValues values) {
            hand_over_result([&] { return pack(field, step, values); });
          },
          std::bind_front(&RunWriter::directory, this)};
}

std::optional<RunWriter::Packed> RunWriter::take(Send send, study::CellValues values) {
  const std::optional<uint32_t> kept_as = workings_->kept_as(send.source);
  if (kept_as && !send.when.time) return pack(*kept_as, send.when.step, values);
  const Shuffle& shuffle = shuffles_.at(layout().sources[send.source].place);
  if (const auto bad = std::visit([&](auto span) { return shuffle.check(span); }, values))
    refuse_value(step_order_->describe(send), *bad);
  return std::nullopt;
}

void RunWriter::hand_over(const Result& failure, int64_t call, std::optional<Packed> packed) {
  const bool rounded = !agree_on_call(failure, call, !packed || !packed->newly_rounded);
  if (!packed)
    return leads() && static_cast<uint32_t>(call) != kByTime
               ? transport_->note_unkept_send(std::nullopt)
               : void();
  if (rounded) rounded_fields_.push_back(packed->field);
  const study::Field& field = layout().fields[packed->field];
  Shuffle& shuffle = shuffles_.at(field.place);
  estimator::value_bytes(field.precision) == sizeof(float)
      ? shuffle.complete(values_in<float>(packed->values), stores_for(field))
      : shuffle.complete(values_in<double>(packed->values), stores_for(field));
  // A run that is over its memory has room for more only when this has been spilled or sent.
  const bool urgent = ++slabs_sent_ == layout().slabs() || config_.over_memory;
  if (sends()) transport_->add(parts_of(std::move(*packed), shuffle), urgent);
}

SlabValues RunWriter::parts_of(Packed packed, const Shuffle& shuffle) {
  const study::Field& field = layout().fields[packed.field];
  if (!field.error && !shuffle.has_outside()) return {packed.slab, std::move(packed.values)};
  const DefaultArithmetic arithmetic;
  const study::ShardRange block = blocks_->of(group_.rank());
  PartialBlock partial(layout(), block, packed.slab, shuffle.present(), packed.values.view(),
                       shuffle.outside());
  if (!field.error) {
    const uint64_t cells = layout().places[field.place].cells_in(block);
    return partial.sparse(store_->take(cells * estimator::value_bytes(field.precision)));
  }
  SlabValues coded = shuffle.is_local()      ? std::move(packed)
                     : shuffle.has_outside() ? partial.coded(*coder_)
                                             : coder_->code(packed.slab, packed.values.view());
  store_->count(coded.values.size());
  return coded;
}

void RunWriter::check_length(Send send, size_t count) {
  const size_t ids = shuffle_for(layout().sources[send.source]).value_count();
  if (count == ids) return;
  throw UserError(
      fmt::format("{} has the wrong length on rank {}: {} values for {} cell ids. Send one value "
                  "for each id given to attach, ghost cells included",
                  step_order_->describe(send), group_.rank(), count, ids));
}

RunWriter::Packed RunWriter::pack(uint32_t field, uint32_t step, study::CellValues values) {
  const study::Field& kept = layout().fields[field];
  Shuffle& shuffle = shuffles_.at(kept.place);
  const size_t width = estimator::value_bytes(kept.precision);
  const size_t size = shuffle.block_cells() * width;
  const bool is_coded_now = kept.error && shuffle.is_local() && sends();
  Packed packed{{layout().slab_index(field, step)}, field};
  if (!is_coded_now)
    packed.values = kept.error || shuffle.has_outside() ? store_->lend(size) : store_->take(size);
  std::vector<double> placed;
  if (const auto mark = study::dry_mark(layout(), kept.name); mark && mark->place != mark->number) {
    const DefaultArithmetic arithmetic;
    std::visit([&](auto span) { placed.assign(span.begin(), span.end()); }, values);
    if (study::Absence(layout(), kept).mark)
      std::ranges::replace(placed, mark->number, mark->place);
    values = std::span<const double>(placed);
  }
  const auto pack_as = [&]<class To>(auto span) {
    return is_coded_now ? shuffle.code<To>(span.data(), *coder_, packed)
                        : shuffle.pack(span.data(), values_in<To>(packed.values), stores_for(kept));
  };
  const auto pack_block = [&](auto span) {
    return width == sizeof(float) ? pack_as.operator()<float>(span)
                                  : pack_as.operator()<double>(span);
  };
  const auto bad = std::visit(pack_block, values);
  if (bad) refuse_value(fmt::format("step {} of \"{}\"", step, kept.name), *bad);
  packed.newly_rounded = shuffle.rounded() && !std::ranges::count(rounded_fields_, field);
  return packed;
}

void RunWriter::refuse_value(const std::string& what, Shuffle::BadValue bad) const {
  const DefaultArithmetic arithmetic;
  const std::string where =
      bad.cell ? fmt::format("{}, at cell {} on rank {},", what, *bad.cell, group_.rank())
               : what + ", outside the run's footprint,";
  if (std::isfinite(bad.value)) {
    throw UserError(
        fmt::format("{} is {}, which is beyond the field's precision, float32. If the solver has "
                    "not diverged, give the field precision = \"float64\"",
                    where, bad.value));
  }
  throw UserError(
      fmt::format("{} is {}. Values must be finite: see whether the solver has diverged{}", where,
                  std::isnan(bad.value) ? "NaN" : "infinite",
                  std::isnan(bad.value) ? ". If NaN means dry, give the field missing = 0" : ""));
}

}  // namespace quorra::client
