#include "study/time_units.h"

#include <algorithm>
#include <regex>
#include <vector>

namespace quorra::study {
namespace {

struct Unit {
  std::string symbol;
  double seconds;
  std::vector<std::string> names;  // each may take an s
};

const std::vector<Unit>& known_units() {
  constexpr double kDay = 86'400, kYear = 365.242198781 * kDay;  // as in UDUNITS
  static const std::vector<Unit> kUnits = {{"ns", 1e-9, {"nsec", "nanosecond"}},
                                           {"us", 1e-6, {"µs", "μs", "usec", "microsecond"}},
                                           {"ms", 1e-3, {"msec", "millisecond"}},
                                           {"s", 1, {"sec", "second"}},
                                           {"min", 60, {"min", "minute"}},
                                           {"h", 3600, {"hr", "hour"}},
                                           {"d", kDay, {"day"}},
                                           {"week", 7 * kDay, {"wk", "week"}},
                                           {"month", kYear / 12, {"month"}},
                                           {"yr", kYear, {"a", "y", "yr", "year"}}};
  return kUnits;
}

}  // namespace

TimeUnits::TimeUnits(const std::string& text) : plain(text) {
  std::string lower = text;
  for (char& letter : lower)
    letter = letter >= 'A' && letter <= 'Z' ? char(letter - 'A' + 'a') : letter;
  constexpr std::string_view kSince = " since ";
  const size_t cut = std::min(lower.find(kSince), lower.find(" after "));
  plain = text.substr(0, cut);
  if (cut != lower.npos && cut == lower.find(kSince)) since = text.substr(cut + kSince.size());
  std::string word = lower.substr(0, cut);
  std::erase(word, ' ');
  for (const Unit& unit : known_units()) {
    const auto spells_it = [&](const std::string& name) {
      return word == name || (name.size() > 1 && word == name + "s");
    };
    if (word != unit.symbol && std::ranges::none_of(unit.names, spells_it)) continue;
    plain = unit.symbol;
    seconds = unit.seconds;
  }
}

std::string with_since_only_for_a_date(const std::string& text) {
  static const std::regex kNoDate(R"( since (?! *(-?\d+-\d|\d{4})))", std::regex::icase);
  return std::regex_replace(text, kNoDate, " after ");
}

}  // namespace quorra::study
