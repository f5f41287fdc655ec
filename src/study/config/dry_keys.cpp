#include "study/config/dry_keys.h"

#include <fmt/format.h>

#include <regex>

#include "study/dry_value.h"
#include "study/time_units.h"

namespace quorra::study {
namespace {

constexpr char kSayWhichSide[] =
    "\n  Give it low_is_worse = false if dry ground is below every value, as for a water level or "
    "a "
    "speed. Give it low_is_worse = true if it is above, as for an arrival time or a freeboard.";

bool is_called(const FieldSpec& field, const char* pattern) {
  return std::regex_search(field.name, std::regex(pattern, std::regex::icase));
}

// As "arrival_time" is, or "t_arrival" in hours; but not "speed_at_arrival", or "wave_period".
bool may_be_an_instant(const FieldSpec& field) {
  return (TimeUnits(field.units).seconds || is_called(field, "^arrival$|arriv.*time|time.*arriv") ||
          (field.units.empty() && is_called(field, "^t_|time|onset"))) &&
         !is_called(field, "dur|period|above");
}

bool has_its_highs_sought(uint32_t source, const Study& study) {
  return std::ranges::any_of(study.fields, [&](const Field& field) {
    const std::optional<Derivation>& how = field.derived;
    return how && how->kind != Derivation::Kind::kLowest &&
           (how->kind == Derivation::Kind::kAtPeak ? how->peak_of : how->source) == source;
  });
}

// The side of a source's own mark, if its worse end does not give that. 0 if only the user can say.
int side_shown_by_use(const FieldSpec& field, uint32_t source, const Study& study) {
  if (may_be_an_instant(field) || is_called(field, "freeboard|clearance|headroom|margin")) return 0;
  // Without units it may be a time, whose mark is often negative.
  const bool is_no_time = !field.units.empty() || is_called(field, "(depth|level|stage|wse)$") ||
                          !study.sources[source].is_sent();
  const bool is_below = study.sources[source].missing < 0 && is_no_time;
  return is_below || has_its_highs_sought(source, study) ? -1 : 0;
}

bool is_a_usual_mark(double number) {
  static const std::regex kUsual(R"(-99(\.9+)?|-?999+(\.9+)?|-3276[78])");
  return std::abs(number) >= 1e19 || std::regex_match(fmt::format("{}", number), kUsual);
}

// The end of a sentence about the source, or nothing.
std::string doubt_about_numbers(const Source& source) {
  if (source.rule.total_over && source.missing.value_or(0) != 0)
    return "is a total, which is never dry.\n  Give it missing = 0, or no `missing`.";
  for (const auto& [key, number] :
       {std::pair("outside", source.outside), {"after_end", source.rule.after_end}}) {
    if (!number || number == source.missing || !is_a_usual_mark(*number)) continue;
    return fmt::format(
        "has {0} = {1}, which would be mapped as a real value.\n  If it stands for dry ground, add "
        "{2} = {1}. If it is real, change its last digit.",
        key, *number, source.missing ? "fill_value" : "missing");
  }
  return "";
}

}  // namespace

bool is_an_arrival_time(const FieldSpec& field) {
  return may_be_an_instant(field) && is_called(field, "arriv|t_?arr|onset|first|time_to_");
}

void choose_marks(TomlTable& tables, std::span<const FieldSpec> of_sources, Study& study) {
  Layout layout{.fields = {study.fields.begin(), study.fields.end()}, .sources = study.sources};
  layout.dry_marks.resize(study.sources.size());
  for (uint32_t index = 0; index < study.sources.size(); ++index) {
    const Source& source = study.sources[index];
    const FieldSpec& field = of_sources[index];
    const bool is_told = tables.subtable(source.name).has("low_is_worse");
    const int mild_side = -static_cast<int>(field.worse_end);
    const ChosenMark chosen = choose_mark(
        layout, source, is_told ? mild_side : 0,
        mild_side || !source.missing ? mild_side : side_shown_by_use(field, index, study));
    layout.dry_marks[index] = chosen.mark;
    std::string doubt = doubt_about_numbers(source);
    if (doubt.empty() && source.rule.formula)
      doubt = doubt_about_comparisons(layout, *source.rule.formula);
    if (doubt.empty() && chosen.is_in_doubt) {
      doubt = source.missing ? fmt::format(
                                   "has missing = {:g}, but nothing shows whether dry ground "
                                   "ranks below or above its values.",
                                   *source.missing)
                             : "is made from fields that would put dry ground at opposite ends.";
      doubt += kSayWhichSide;
    }
    if (study.dry_doubt.empty() && !doubt.empty())
      study.dry_doubt = fmt::format("fields.{} {}", source.name, doubt);
  }
  if (std::ranges::any_of(layout.dry_marks, &std::optional<DryMark>::has_value))
    study.dry_marks = layout.dry_marks;
}

void check_worse_ends(const Study& study, const Weights& before) {
  std::vector<std::string> lines;
  for (const std::string& name : study.weights.with_doubtful_ends) {
    if (std::ranges::count(before.with_doubtful_ends, name) == 0) lines.push_back("fields." + name);
  }
  if (lines.empty()) return;
  throw UserError(fmt::format(
      "the return levels of {} depend on which end of the values is the dangerous one, and only "
      "you "
      "can say.\n  Add low_is_worse = false there if high values are worse, as for a depth. Add "
      "low_is_worse = true if low values are, as for an arrival time or a freeboard.",
      fmt::join(lines, ", ")));
}

}  // namespace quorra::study
