#include "api/export/questions/answer.h"

#include <fmt/format.h>

#include "api/export/questions/nearest_run.h"

namespace quorra::api {
namespace {

// Features are taken in several passes, if every run's value at each would need more.
constexpr size_t kTallyBytes = 256 << 20;
// Several steps are taken in one pass, as long as their tallies need no more than this.
constexpr size_t kBytesOfStepsTallied = kTallyBytes / 8;
constexpr size_t kBytesBesideRow = 160;  // that a tally needs for each feature, about
constexpr size_t kFeaturesInTask = 2048;

std::vector<study::Piece> whole_cells(const KeptBlock& block) {
  std::vector<study::Piece> pieces;
  for (size_t i = 0; i < block.cells; ++i) pieces.push_back({block.first_cell + i});
  return pieces;
}

// Those of the kept fields that the file has.
StepRange steps_of(const SummaryPlan& plan) {
  return {uint32_t(plan.contents.steps_skipped(plan.field)), plan.field.steps};
}

// So that each pass reads few cells.
void sort_by_first_cell(std::vector<uint32_t>& features, std::span<const study::Piece> pieces) {
  std::vector<uint64_t> first(features.size(), UINT64_MAX);
  for (const study::Piece& piece : pieces)
    first[piece.feature] = std::min(first[piece.feature], piece.cell);
  std::ranges::stable_sort(features, {}, [&](uint32_t feature) { return first[feature]; });
}

std::string about_missing_data(const AskedField& asked, const AskedStudy& all, uint64_t cells) {
  if (std::ranges::none_of(asked.operands, [](const auto& one) { return bool(one.of_piece); }))
    return "";
  if (asked.kind == AskedField::Kind::kMap || asked.kind == AskedField::Kind::kTotal) {
    uint64_t lacking = 0;
    for (uint64_t cell = 0; cell < cells; ++cell) lacking += !asked.has_data_at({cell});
    return lacking == 0
               ? ""
               : fmt::format("{} leaves out {} of the {} cells, for which its data have no value.",
                             asked.field.name, lacking, cells);
  }
  const Features& features = all.features.value();
  std::set<uint32_t> lacking;
  for (const study::Piece& piece : features.pieces) {
    if (!asked.has_data_at(piece)) lacking.insert(piece.feature);
  }
  if (lacking.empty()) return "";
  return fmt::format(
      "{} leaves out all or part of {} of the {} features, such as {}, where a column or its data "
      "have no value.",
      asked.field.name, lacking.size(), features.names.size(), features.names[*lacking.begin()]);
}

std::string error_of_answer(const std::vector<AskedField>& fields) {
  std::set<std::string> rounded;
  for (const AskedField& asked : fields) {
    for (const study::FieldSpec& input : asked.kept) {
      if (input.error) rounded.insert(input.name);
    }
  }
  const std::string start =
      "Each figure comes from every run's own value, and is exact for the values that were kept.";
  if (rounded.empty()) return start;
  return fmt::format(
      "{} Those of {} were rounded, to within their absolute_error. The lower and upper bounds "
      "allow for that in every cell at once, so they hold for the values that the solvers sent.",
      start, fmt::join(rounded, ", "));
}

}  // namespace

Answer::Answer(const study::StudyDirectory& directory, const study::Study& study,
               const ExportOptions& options)
    : directory_(directory),
      real_(study),
      options_(options),
      asked_(study, directory.layout(), options) {}

void Answer::prepare(Contents& contents, study::Weights& weights, ApiClient& client,
                     const Hurry& hurry) {
  KeptRuns& runs = runs_.emplace(directory_, real_, contents.epoch, contents.manifest, hurry);
  if (runs.with_values().empty())
    throw UserError("no run has counted yet, so there is nothing to ask.");
  runs.progress = [this](double share) {
    if (options_.progress) options_.progress(std::clamp(done_ + part_ * share, 1e-3, 1.0));
  };
  if (!contents.lacks_parameters) {
    size_t count = std::max(contents.planned_runs, std::ranges::max(contents.manifest) + 1);
    for (const std::vector<double>& rates : real_.weights.rates)
      count = std::max(count, rates.size());
    parameters_ = study::draw_parameters(real_.design, layout().estimator.planned_runs, count);
    design_runs_ = count;
  }
  const Json holders = client.get(fmt::format("/v1/holders?epoch={}", contents.epoch));
  for (const uint32_t field : holders.at("rounded_fields"))
    narrowed_.insert(layout().fields.at(field).name);
  if (asked_.condition) apply_condition(contents, weights);
  if (asked_.saltelli) asked_.saltelli->use(runs.with_values(), asked_.notes);
  if (const std::string& column = options_.question.annual_maxima; !column.empty()) {
    if (contents.names_runs || !options_.question.nearest.empty()) {
      throw UserError(
          "--annual-maxima gives years, and no single run stands for one.\n  Leave it out, to name "
          "the run behind a map.");
    }
    years_.emplace(column, parameters_, contents.scenarios(), weights, runs, asked_.notes);
    contents.manifest = runs.chosen();
    contents.question.emplace_back("annual_maxima", column);
  }
  describe(contents);
  if (!options_.question.nearest.empty()) find_nearest(contents);
}

void Answer::find_nearest(Contents& contents) {
  Contents one_map = contents;
  choose_map_to_compare(one_map, options_.question.nearest);
  RunDistances distances(one_map);
  write(one_map, distances);
  done_ = 0;
  auto& [units, runs] = contents.nearest;
  units = one_map.fields.front().units;
  for (size_t row = 0; const double distance : distances.result()) {
    const RunId run = contents.runs.ids()[row++];
    if (!std::isnan(distance)) runs.push_back({run, distance});
  }
  std::ranges::stable_sort(runs, {}, &NearRun::distance);
  contents.question.emplace_back("nearest_to", options_.question.nearest);
  contents.question.emplace_back("nearest_run", std::to_string(runs.front().run));
}

RunFigures Answer::total_of_each_run(const AskedField& asked, const std::string& name) {
  if ((asked.kind != AskedField::Kind::kTotal && name != asked.sum) || asked.field.steps > 1) {
    throw UserError(fmt::format(
        "--where has {}, which is not one number for each run.\n  Use a total of a field with one "
        "step, or with --at, the NAME_sum that --add-up makes.",
        name));
  }
  Tally::Room room;
  RunFigures figures;
  const std::vector<KeptRuns::Run>& runs = runs_.value().with_values();
  const auto take_sum = [&](uint32_t, const Tally& sum) {
    sum.series_of(0, room).value_or(Series()).for_each(
        runs.size(), NAN,
        [&](size_t run, const RunFigure& figure) { figures[runs[run].id] = figure; });
  };
  add_up(
      asked, {}, [](uint32_t, auto, const Tally&) {}, take_sum);
  return figures;
}

void Answer::apply_condition(Contents& contents, study::Weights& weights) {
  if (contents.lacks_parameters)
    throw UserError("--where needs the runs' parameters, and their design.table cannot be found.");
  std::map<std::string, RunFigures> totals;
  part_ = 0;
  const study::Formula condition = with_texts_in_quotes(asked_.condition.value(), parameters_);
  for (const std::string& name : condition.names) {
    if (const AskedField* asked = asked_.find(name)) totals[name] = total_of_each_run(*asked, name);
  }
  const RunChoice choice = choose_runs(condition, parameters_, design_runs_, totals);
  const auto is_left_out = [&](RunId run) { return run < design_runs_ && choice.is_left_out[run]; };
  KeptRuns& runs = runs_.value();
  runs.choose(std::not_fn(is_left_out));
  if (runs.with_values().empty()) {
    throw UserError(
        fmt::format("none of the {} counted runs meets --where \"{}\", so nothing was exported.",
                    contents.manifest.size(), options_.question.where));
  }
  contents.question.emplace_back("where", options_.question.where);
  contents.question.emplace_back("runs_before_where", std::to_string(contents.manifest.size()));
  contents.manifest = runs.chosen();
  // An event that fails the condition is not missing from the answer, even if its run has failed.
  for (std::vector<double>& rates : weights.rates) {
    for (RunId run = 0; run < rates.size(); ++run) rates[run] *= !is_left_out(run);
  }
  std::erase_if(weights.withdrawn, is_left_out);
  for (const RunId run : contents.failed) {
    uint32_t& uncounted = contents.uncounted_by_scenario.at(contents.scenarios().of(run));
    if (is_left_out(run) && uncounted > 0) --uncounted, --contents.uncounted_runs;
  }
  std::erase_if(contents.failed, is_left_out);
  if (choice.doubtful.empty()) return;
  asked_.notes.push_back(fmt::format(
      "The totals of {} of the runs, such as run {}, are so near the edge of the condition that "
      "rounding may have put them on its wrong side. The bounds do not allow for that.",
      choice.doubtful.size(), choice.doubtful.front()));
}

void Answer::describe(Contents& contents) const {
  const study::Weights& weights = contents.study.weights;
  const study::Field weighted{weights.fields.empty() ? "" : weights.fields.front()};
  contents.runs = RunOrder(contents.manifest);
  if (!weights.empty()) contents.weight_axes = contents.splits(weighted);
  for (size_t split = 0; !weights.empty() && split < places_in(contents.weight_axes); ++split) {
    const RunWeights chosen = weights_in(contents, weighted, split);
    for (const uint32_t place : contents.runs.places())
      contents.run_weights.push_back(chosen.counted[place]);
    if (weights.sets.empty()) continue;
    contents.counted_rates.push_back(chosen.counted_rate());
    contents.missing_rates.push_back(chosen.missing_rate());
  }
  const Question& question = options_.question;
  for (const auto& [name, texts] : {std::pair("expressions", question.expressions),
                                    {"totals", question.totals},
                                    {"data", question.data},
                                    {"worst_values", asked_.worst_ends}})
    contents.question.emplace_back(name, fmt::to_string(fmt::join(texts, "; ")));
  contents.question.emplace_back("at", question.at.filename());
  std::vector<std::string> notes = asked_.notes;
  for (const AskedField& asked : asked_.fields)
    notes.push_back(about_missing_data(asked, asked_, real_.place_of(asked.kept.front()).cells));
  std::erase(notes, "");
  contents.question_warning = fmt::to_string(fmt::join(notes, " "));
  contents.verdict.statement = error_of_answer(asked_.fields);
  if (asked_.features) contents.features = {asked_.features->names, asked_.features->on_mesh};
  for (study::FieldSpec& field : contents.fields)
    field.keep_values &= options_.each_run || (contents.study.place_of(field).name == "total" &&
                                               options_.file.extension() == ".nc");
}

std::vector<Tally> Answer::tallies_of(const AskedField& asked, StepRange steps,
                                      std::optional<std::span<const study::Piece>> pieces) {
  KeptRuns& runs = runs_.value();
  const SeriesMaker maker(asked, layout(), runs, parameters_, narrowed_);
  const Tally::Rule rule = asked.kind != AskedField::Kind::kWorstOfFeature ? Tally::Rule::kSum
                           : asked.field.low_is_worse                      ? Tally::Rule::kLowest
                                                                           : Tally::Rule::kHighest;
  const Tally empty(rule, runs.with_values().size(), asked.is_rounded(),
                    study::Absence(layout(), asked.field).mark);
  std::vector<Tally> all(steps.count, empty);
  std::optional<std::vector<uint64_t>> cells;
  if (pieces)
    std::ranges::transform(*pieces, std::back_inserter(cells.emplace()), &study::Piece::cell);
  runs.scan(asked.kept, steps, cells, [&](const KeptBlock& block) -> Finish {
    const auto from = [&](uint64_t cell) {
      return std::ranges::lower_bound(pieces.value(), cell, {}, &study::Piece::cell);
    };
    const std::vector<study::Piece> in_block =
        pieces ? std::vector(from(block.first_cell), from(block.first_cell + block.cells))
               : whole_cells(block);
    const auto own = std::make_shared<std::vector<Tally>>(block.steps.count, empty);
    for (uint32_t step = 0; step < block.steps.count; ++step) {
      maker.make(block, step, in_block, [&](const study::Piece& piece, const Series& series) {
        (*own)[step].add(piece.feature, series, piece.share);
      });
    }
    return [&all, own, first = block.steps.first - steps.first] {
      for (size_t i = 0; i < own->size(); ++i) all[first + i].add(std::move((*own)[i]));
    };
  });
  return all;
}

void Answer::add_up(const AskedField& asked, StepRange steps, const TakeTally& take,
                    const TakeSum& take_sum) {
  const size_t count = runs_.value().with_values().size();
  const size_t row_bytes = count * (asked.is_rounded() ? 3 : 1) * sizeof(double);
  const size_t at_once = kTallyBytes / row_bytes + 1;
  const bool is_total = asked.kind == AskedField::Kind::kTotal;
  std::vector<uint32_t> order(is_total ? 1 : asked_.features.value().names.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<std::optional<std::vector<study::Piece>>> passes(1);
  if (!is_total) {
    const std::vector<study::Piece>& pieces = asked_.features.value().pieces;
    if (!options_.each_run) sort_by_first_cell(order, pieces);
    passes.assign((order.size() + at_once - 1) / at_once, std::vector<study::Piece>());
    std::vector<uint32_t> pass_of(order.size());
    for (size_t i = 0; i < order.size(); ++i) pass_of[order[i]] = i / at_once;
    for (const study::Piece& piece : pieces)
      passes[pass_of[piece.feature]].value().push_back(piece);
  }
  // With several passes, this is one step.
  const auto together = uint32_t(std::max<size_t>(
      kBytesOfStepsTallied / (row_bytes + kBytesBesideRow) / std::max<size_t>(order.size(), 1), 1));
  const Tally empty(Tally::Rule::kSum, count, asked.is_rounded(),
                    study::Absence(layout(), asked.field).mark);
  Tally::Room room;
  const double start = done_, whole = part_;
  for (uint32_t before = 0; before < steps.count; before += together) {
    const StepRange some_steps{steps.first + before, std::min(together, steps.count - before)};
    part_ = whole * some_steps.count / steps.count / double(passes.size());
    std::vector<Tally> sums(some_steps.count, empty);
    for (size_t pass = 0; pass < passes.size(); ++pass, done_ += part_) {
      const std::vector<Tally> tallies = tallies_of(asked, some_steps, passes[pass]);
      const auto some = std::span(order).subspan(pass * at_once,
                                                 std::min(at_once, order.size() - pass * at_once));
      for (uint32_t step = 0; step < some_steps.count; ++step) {
        take(before + step, some, tallies[step]);
        for (size_t i = 0; !is_total && !asked.sum.empty() && i < some.size(); ++i) {
          if (const auto series = tallies[step].series_of(some[i], room))
            sums[step].add(0, *series);
        }
        if (pass + 1 == passes.size())
          take_sum(before + step, is_total ? tallies[step] : sums[step]);
      }
    }
  }
  done_ = start, part_ = whole;
}

void Answer::write_map(const AskedField& asked, const SummaryPlan& plan, MapFile& file) {
  const StepRange steps = steps_of(plan);
  const SeriesMaker maker(asked, layout(), runs_.value(), parameters_, narrowed_);
  std::optional<std::vector<uint64_t>> cells;
  if (const std::optional<Window>& window = plan.contents.windows[plan.field.place]) {
    cells.emplace(window->size[0] * window->size[1]);
    for (size_t i = 0; i < cells->size(); ++i) (*cells)[i] = window->id_of(i);
  }
  const auto place_in_file = [&](uint64_t cell) -> size_t {
    return cells ? std::ranges::lower_bound(*cells, cell) - cells->begin() : cell;
  };
  const auto work = [&](const KeptBlock& block) -> Finish {
    const size_t first = place_in_file(block.first_cell);
    std::vector<study::Piece> pieces(place_in_file(block.first_cell + block.cells) - first);
    for (uint32_t i = 0; i < pieces.size(); ++i)
      pieces[i] = {cells ? (*cells)[first + i] : first + i, i};
    const auto sheet =
        std::make_shared<Sheet>(plan, block.steps.count * pieces.size(), plan.field.keep_values);
    const Sheet::Pen pen = sheet->pen();
    for (uint32_t step = 0; step < block.steps.count; ++step) {
      maker.make(block, step, pieces, [&](const study::Piece& piece, const Series& series) {
        pen(step * pieces.size() + piece.feature, series);
      });
    }
    const StepRange in_file{block.steps.first - steps.first, block.steps.count};
    return [&file, sheet, in_file, first] { sheet->write(file, in_file, first); };
  };
  runs_->scan(asked.kept, steps, cells, work);
}

// Each run's values are written pass by pass, and the features are then in the file's order.
void Answer::write_tallies(const AskedField& asked, const SummaryPlan* plan,
                           const SummaryPlan* of_sum, MapFile& file) {
  std::optional<Sheet> sheet;
  const bool by_pass = plan && plan->field.keep_values;
  const auto take = [&](uint32_t step, std::span<const uint32_t> features, const Tally& tally) {
    if (!plan) return;
    const size_t first = by_pass ? features.front() : 0;
    if (by_pass) sheet.emplace(*plan, features.size(), true);
    if (!sheet) sheet.emplace(*plan, study().place_of(plan->field).cells, false);
    work_in_order(features.size() / kFeaturesInTask + 1, [&](size_t task, size_t) {
      const Sheet::Pen pen = sheet.value().pen();
      Tally::Room room;
      const auto rest = features.subspan(task * kFeaturesInTask);
      for (const uint32_t feature : rest.first(std::min(rest.size(), kFeaturesInTask))) {
        if (const auto series = tally.series_of(feature, room)) pen(feature - first, *series);
      }
      return Finish();
    });
    if (by_pass) sheet->write(file, {step}, first);
  };
  const auto end_step = [&](uint32_t step, const Tally& sum) {
    if (sheet && !by_pass) sheet->write(file, {step}, 0);
    sheet.reset();
    if (!of_sum) return;
    Sheet one(*of_sum, 1, of_sum->field.keep_values);
    Tally::Room room;
    if (const auto series = sum.series_of(0, room)) one.pen()(0, *series);
    one.write(file, {step}, 0);
  };
  add_up(asked, steps_of(plan ? *plan : *of_sum), take, end_step);
}

void Answer::write(const Contents& contents, MapFile& file) {
  size_t scans = 0;
  for (const study::FieldSpec& field : contents.fields)
    scans += field.name == asked_.find(field.name)->sum ? 0 : field.steps;
  for (const AskedField& asked : asked_.fields) {
    const auto plan_of = [&](const std::string& name) -> std::unique_ptr<SummaryPlan> {
      const auto field = std::ranges::find(contents.fields, name, &study::Field::name);
      if (field == contents.fields.end()) return nullptr;
      auto plan = std::make_unique<SummaryPlan>(contents, *field, runs_.value(), asked.is_rounded(),
                                                narrowed_.contains(name));
      if (asked_.saltelli) plan->saltelli = &*asked_.saltelli;
      if (years_) plan->years = &*years_;
      return plan;
    };
    const auto plan = plan_of(asked.field.name), of_sum = plan_of(asked.sum);
    if (!plan && !of_sum) continue;
    part_ = double((plan ? plan : of_sum)->field.steps) / double(std::max<size_t>(scans, 1));
    if (asked.kind == AskedField::Kind::kMap) {
      write_map(asked, *plan, file);
    } else {
      write_tallies(asked, plan.get(), of_sum.get(), file);
    }
    done_ += part_;
  }
}

}  // namespace quorra::api
