#include "api/export/questions/series.h"

#include <fmt/format.h>

#include "estimator/binned/scale.h"
#include "study/binned_spec.h"

namespace quorra::api {
namespace {

using study::Interval;

constexpr size_t kValuesInBatch = 1 << 15;

// Gives the bin of a value that was read back from its code.
using BinFinder = std::function<Interval(double)>;

template <class Real>
BinFinder bin_finder(const estimator::binned::Spec& spec) {
  return [scale = estimator::binned::Scale<Real>(spec)](double value) -> Interval {
    const auto [first, last] = scale.bin_of(estimator::to_key(Real(value)));
    return {estimator::to_value<Real>(first), estimator::to_value<Real>(last)};
  };
}

// The doubles that round to the floats of a bin. With `in_floats`, it ends at the next floats out.
BinFinder before_narrowing(const BinFinder& find, bool in_floats) {
  return [=](double value) -> Interval {
    const auto beyond = [&](double end, float way) {
      const double next = std::nextafter(float(end), way);
      if (end == 0 || next == 0 || !std::isfinite(next)) return end;
      return in_floats ? next : (end + next) / 2;
    };
    const auto [least, most] = find ? find(value) : Interval{value, value};
    return {beyond(least, -INFINITY), beyond(most, INFINITY)};
  };
}

// A field's values fall in few bins, and finding one is a search.
class KnownBins {
 public:
  Interval of(double value, const BinFinder& find) {
    Entry& entry = entries_[std::bit_cast<uint64_t>(value) * 0x9E3779B97F4A7C15 >> (64 - kBits)];
    if (entry.value != value) entry = {value, find(value)};
    return entry.bin;
  }

 private:
  static constexpr int kBits = 12;
  struct Entry {
    double value = NAN;
    Interval bin;
  };
  std::vector<Entry> entries_ = std::vector<Entry>(1 << kBits);
};

}  // namespace

struct SeriesMaker::Input {
  const AskedField::Operand& operand;
  std::vector<double> of_runs;  // if it is a parameter
  double dry = 0;               // of a kept field, as it is read
  std::optional<double> mark;
  BinFinder find_bin;  // if it keeps codes
};

// The formula's operands for some pieces. Each has an entry for its dry runs, and one for each
// other.
class SeriesMaker::Batch {
 public:
  Batch(const SeriesMaker& maker, const KeptBlock& block, uint32_t step)
      : maker_(maker),
        block_(block),
        step_(step),
        runs_(maker.runs_.size()),
        is_rounded_(maker.asked_.is_rounded()),
        has_parameters_(std::ranges::any_of(maker.inputs_,
                                            [](const Input& one) { return !one.of_runs.empty(); })),
        ever_wet_(block.cells, has_parameters_),
        columns_(maker.inputs_.size()) {
    for (const Input& input : maker.inputs_) {
      if (!input.operand.kept) continue;
      std::visit([&](auto values) { find_wet_cells(values, input); },
                 block.values[*input.operand.kept]);
    }
  }

  // If the formula has a parameter, every run counts as wet.
  bool is_ever_wet(const study::Piece& piece) const {
    return ever_wet_[piece.cell - block_.first_cell];
  }

  void run(std::span<const study::Piece> pieces, const Visit& visit) {
    gather(pieces);
    evaluate();
    if (is_rounded_) bound();
    for (size_t i = 0; i < pieces.size(); ++i) {
      const size_t dry = starts_[i], count = starts_[i + 1] - dry - 1;
      Series series{std::span(entries_).subspan(dry + 1, count),
                    std::span(results_).subspan(dry + 1, count)};
      if (is_rounded_) series.bounds = std::span(bounds_).subspan(dry + 1, count);
      series.otherwise = {results_[dry], {results_[dry], results_[dry]}};
      check(pieces[i], series);
      visit(pieces[i], series);
    }
  }

 private:
  struct Column {
    std::vector<double> turned;  // a kept field's values, as [piece that is ever wet][run]
    std::vector<double> values;  // for each entry
    std::vector<Interval> bounds;
    std::optional<KnownBins> bins;
  };

  size_t row_of(const Input& input, const KeptRuns::Run& run) const {
    return block_.row(input.operand.kept.value(), run.place, step_);
  }

  void gather(std::span<const study::Piece> pieces) {
    offsets_.clear();
    for (const study::Piece& piece : pieces) {
      if (is_ever_wet(piece)) offsets_.push_back(piece.cell - block_.first_cell);
    }
    is_wet_.assign(offsets_.size() * runs_, has_parameters_);
    for (size_t k = 0; k < columns_.size(); ++k) {
      const Input& input = maker_.inputs_[k];
      if (!input.operand.kept) continue;
      std::visit([&](auto values) { turn(values, input, columns_[k]); },
                 block_.values[*input.operand.kept]);
    }
    entries_.resize(pieces.size() + is_wet_.size() + 1);
    starts_.assign(1, 0);
    const uint8_t* is_wet = is_wet_.data();
    for (const study::Piece& piece : pieces) {
      size_t end = starts_.back() + 1;
      uint32_t* const entries = entries_.data();
      for (uint32_t run = 0, runs = is_ever_wet(piece) ? runs_ : 0; run < runs; ++run)
        entries[end] = run, end += *is_wet++;
      starts_.push_back(end);
    }
    for (size_t k = 0; k < columns_.size(); ++k) {
      const Input& input = maker_.inputs_[k];
      std::vector<double>& values = columns_[k].values;
      values.resize(starts_.back());
      const double* from = input.operand.kept ? columns_[k].turned.data() : input.of_runs.data();
      for (size_t i = 0; i < pieces.size(); ++i) {
        if (const auto& of_piece = input.operand.of_piece) {
          std::fill_n(&values[starts_[i]], starts_[i + 1] - starts_[i], of_piece(pieces[i]));
          continue;
        }
        values[starts_[i]] = input.dry;
        for (size_t at = starts_[i] + 1; at < starts_[i + 1]; ++at) values[at] = from[entries_[at]];
        if (input.operand.kept && is_ever_wet(pieces[i])) from += runs_;
      }
    }
  }

  // Each run's row is passed over once, since its neighbour is a whole block further on.
  void turn(auto values, const Input& input, Column& column) {
    const double dry = input.dry;
    column.turned.resize(is_wet_.size());
    double* const turned = column.turned.data();
    uint8_t* const is_wet = is_wet_.data();
    const std::span<const size_t> offsets = offsets_;
    for (size_t run = 0, runs = runs_; run < runs && !offsets.empty(); ++run) {
      const auto* const row = &values[row_of(input, maker_.runs_[run])];
      for (size_t i = 0; i < offsets.size(); ++i) {
        const double value = row[offsets[i]];
        is_wet[i * runs + run] |= value != dry;
        turned[i * runs + run] = value;
      }
    }
  }

  // This goes along the rows, and so is many times quicker than turning them.
  template <class Real>
  void find_wet_cells(std::span<const Real> values, const Input& input) {
    const double dry = input.dry;
    const std::span<uint32_t> ever_wet = ever_wet_;
    for (const KeptRuns::Run& run : maker_.runs_) {
      const Real* const row = &values[row_of(input, run)];
      for (size_t i = 0; i < ever_wet.size(); ++i) ever_wet[i] |= row[i] != Real(dry);
    }
  }

  void evaluate() {
    operands_.clear();
    for (const Column& column : columns_) operands_.emplace_back(std::span(column.values));
    results_.resize(starts_.back());
    if (maker_.asked_.is_plain()) {
      results_ = columns_.front().values;
    } else {
      maker_.asked_.formula.evaluate(operands_, 0, results_, maker_.marks_);
    }
  }

  void bound() {
    std::vector<std::span<const Interval>> all;
    for (size_t k = 0; k < columns_.size(); ++k) {
      const Input& input = maker_.inputs_[k];
      auto& [turned, values, bounds, bins] = columns_[k];
      if (input.find_bin && !bins) bins.emplace();
      bounds.resize(values.size());
      for (size_t at = 0; at < values.size(); ++at) {
        const double value = values[at];
        const bool is_exact = !bins || value == input.dry || value == input.mark;
        bounds[at] = is_exact ? Interval{value, value} : bins->of(value, input.find_bin);
      }
      all.emplace_back(bounds);
    }
    if (maker_.asked_.is_plain()) return bounds_.swap(columns_.front().bounds);
    bounds_.resize(results_.size());
    study::bound_results(maker_.asked_.formula, all, bounds_);
    for (size_t at = 0; !maker_.marks_.of_inputs.empty() && at < bounds_.size(); ++at)
      bound_beside_dry_ground(at);
    // A function such as hypot may round otherwise in the two.
    for (size_t at = 0; at < bounds_.size(); ++at)
      bounds_[at] = {std::min(bounds_[at].least, results_[at]),
                     std::max(bounds_[at].most, results_[at])};
  }

  // Intervals know no dry marks. So the result is exact if the rounded inputs play no part in it.
  void bound_beside_dry_ground(size_t at) {
    bool has_mark = false;
    is_rounded_here_.clear();
    for (size_t k = 0; k < columns_.size(); ++k) {
      has_mark |= columns_[k].values[at] == maker_.inputs_[k].mark;
      is_rounded_here_.push_back(columns_[k].bounds[at].least < columns_[k].bounds[at].most);
    }
    if (!has_mark) return;
    const study::Formula& formula = maker_.asked_.formula;
    const bool varies = std::ranges::count(is_rounded_here_, true) > 0 &&
                        formula.may_vary_with(is_rounded_here_, operands_, at, maker_.marks_);
    bounds_[at] = !varies                  ? Interval{results_[at], results_[at]}
                  : formula.is_condition() ? Interval{0, 1}
                                           : Interval{-INFINITY, INFINITY};
  }

  void check(const study::Piece& piece, const Series& series) const {
    const study::FieldSpec& field = maker_.asked_.field;
    const auto is_bad = [&](double value) {
      return !std::isfinite(value) && !(field.never && value > 0);
    };
    if (std::ranges::none_of(series.centres, is_bad) &&
        (series.runs.size() == runs_ || !is_bad(series.otherwise.centre)))
      return;
    series.for_each(runs_, NAN, [&](size_t run, const RunFigure& figure) {
      if (!is_bad(figure.centre)) return;
      throw UserError(fmt::format(
          "{} is {} in cell {} of run {}, so nothing was exported.\n  Say what it should be there, "
          "as in \"where(h > 0, q / h, 0)\".",
          field.name, std::isnan(figure.centre) ? "not a number" : "infinite", piece.cell,
          maker_.runs_[run].id));
    });
  }

  const SeriesMaker& maker_;
  const KeptBlock& block_;
  const uint32_t step_;
  const size_t runs_;
  const bool is_rounded_, has_parameters_;
  std::vector<uint32_t> ever_wet_;  // for each of the block's cells
  std::vector<size_t> offsets_;     // in the block, of the pieces that are ever wet
  std::vector<Column> columns_;
  std::vector<uint8_t> is_wet_;    // as [piece that is ever wet][run]
  std::vector<uint32_t> entries_;  // each one's run
  std::vector<size_t> starts_;     // of each piece's entries, and the end
  std::vector<study::CellValues> operands_;
  std::vector<double> results_;
  std::vector<Interval> bounds_;
  std::vector<bool> is_rounded_here_;
};

SeriesMaker::SeriesMaker(const AskedField& asked, const study::Layout& layout, const KeptRuns& runs,
                         const study::ParameterTable& parameters,
                         const std::set<std::string>& narrowed)
    : asked_(asked), runs_(runs.with_values()) {
  const bool is_summed =
      asked.kind == AskedField::Kind::kTotal || asked.kind == AskedField::Kind::kTotalOfFeature;
  marks_.of_result = is_summed ? 0 : study::Absence(layout, asked.field).mark.value_or(0);
  for (size_t k = 0; k < asked.operands.size(); ++k) {
    Input& input = inputs_.emplace_back(Input{asked.operands[k]});
    if (input.operand.of_piece) continue;
    const std::string& name = asked.formula.names[k];
    if (!input.operand.kept) {
      const auto numbers = numbers_of(parameters, name);
      if (!numbers)
        throw UserError(fmt::format("{} uses the parameter {}, which is not a number.",
                                    asked.field.name, name));
      for (const KeptRuns::Run& run : runs_) input.of_runs.push_back(numbers->at(run.id));
      continue;
    }
    const study::Field& field = *std::ranges::find(layout.fields, name, &study::Field::name);
    const study::Absence absence(layout, field);
    input.dry = absence.shown(study::dry_value(layout, field));
    input.mark = absence.mark;
    if (field.error) {
      const bool is_narrow = field.precision == estimator::Precision::kFloat32;
      input.find_bin =
          (is_narrow ? bin_finder<float> : bin_finder<double>)(study::binned_spec(layout, field));
    }
    // The summary of the field itself allows for that.
    if (narrowed.contains(name) && name != asked.field.name) {
      input.find_bin =
          before_narrowing(input.find_bin, asked.field.precision == estimator::Precision::kFloat32);
    }
    // A study that began by computing with its marks as numbers goes on so.
    if (!absence.mark || !layout.ranks_dry_marks()) continue;
    marks_.of_inputs.resize(asked.operands.size());
    marks_.of_inputs[k] = study::DryMark{*absence.mark, absence.stored_mark.value()};
  }
}

SeriesMaker::~SeriesMaker() = default;

void SeriesMaker::make(const KeptBlock& block, uint32_t step, std::span<const study::Piece> pieces,
                       const Visit& visit) const {
  Batch batch(*this, block, step);
  std::vector<study::Piece> some;
  size_t values = 0;
  for (const study::Piece& piece : pieces) {
    if (asked_.has_data_at(piece)) some.push_back(piece);
    values += batch.is_ever_wet(piece) ? runs_.size() : 1;
    if (values < kValuesInBatch && &piece != &pieces.back()) continue;
    batch.run(some, visit);
    values = 0;
    some.clear();
  }
}

}  // namespace quorra::api
