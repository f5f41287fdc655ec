// The parser is Boost.Spirit's. journal/expressions.md says why it is not muparser.
#include "study/config/expression.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/spirit/home/x3.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <utility>

namespace quorra::study {
namespace {

namespace x3 = boost::spirit::x3;
using Operation = Formula::Operation;
using enum Formula::Operation;

constexpr size_t kLongestText = 1000;  // which also limits the parser's recursion

// With the number of their arguments.
const std::map<std::string, std::pair<Operation, size_t>> kFunctions = {
    {"abs", {kAbs, 1}},     {"sqrt", {kSqrt, 1}},   {"exp", {kExp, 1}}, {"log", {kLog, 1}},
    {"log10", {kLog10, 1}}, {"sin", {kSin, 1}},     {"cos", {kCos, 1}}, {"atan2", {kAtan2, 2}},
    {"floor", {kFloor, 1}}, {"hypot", {kHypot, 2}}, {"min", {kMin, 2}}, {"max", {kMax, 2}},
    {"where", {kWhere, 3}}};

// Spirit's own numbers can be off in the last place, which would move a threshold.
double value_of(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc() || !std::isfinite(value))
    throw UserError(fmt::format("has {}, which no float64 can hold.", text));
  return value;
}

// What the grammar's actions write to.
struct Builder {
  Formula formula;
  std::vector<std::pair<std::string, size_t>> calls;  // that are open, with their arguments so far

  Curve curve;  // that is being read

  void number(const std::string& text) { formula.program.push_back({kNumber, value_of(text)}); }
  void x_of_curve(const std::string& text) { curve.xs.push_back(value_of(text)); }
  void y_of_curve(const std::string& text) { curve.ys.push_back(value_of(text)); }

  void close_curve(const std::string&) {
    const auto [xs, ys] = std::exchange(curve, {});
    if (xs.size() != ys.size()) {
      throw UserError(fmt::format("gives interp {} xs and {} ys.\n  Give it a y for each x.",
                                  xs.size(), ys.size()));
    }
    if (std::ranges::adjacent_find(xs, std::greater_equal()) != xs.end())
      throw UserError("gives interp xs that do not ascend.\n  Make each greater than the last.");
    for (size_t i = 0; i < xs.size(); ++i)
      formula.program.insert(formula.program.end(), {{kKnot, xs[i]}, {kKnot, ys[i]}});
    formula.program.push_back({kInterp, double(xs.size())});
  }

  void input(const std::string& name) {
    const size_t index = std::ranges::find(formula.names, name) - formula.names.begin();
    if (index == formula.names.size()) formula.names.push_back(name);
    formula.program.push_back({kInput, static_cast<double>(index)});
  }

  void open(const std::string& name) {
    calls.emplace_back(name, 0);
    if (kFunctions.contains(name)) return;
    std::vector<std::string> known = {"interp"};
    for (const auto& function : kFunctions) known.push_back(function.first);
    throw UserError(fmt::format("calls {}, which is not a known function.\n  Use one of: {}.", name,
                                fmt::join(known, ", ")));
  }

  void argument(const std::string&) { ++calls.back().second; }

  void close(const std::string&) {
    const auto& [name, given] = calls.back();
    const auto [operation, wanted] = kFunctions.at(name);
    if (given != wanted)
      throw UserError(fmt::format("gives {} {} arguments.\n  Give it {}.", name, given, wanted));
    formula.program.push_back({operation});
    calls.pop_back();
  }
};

// Adds the operation once `parser` has matched.
auto then(auto parser, Operation operation) {
  return parser[([operation](auto& context) {
    x3::get<Builder>(context).formula.program.push_back({operation});
  })];
}

// Passes on the text that `parser` has matched.
auto tell(auto parser, void (Builder::*method)(const std::string&)) {
  return x3::raw[parser][([method](auto& context) {
    (x3::get<Builder>(context).*method)({x3::_attr(context).begin(), x3::_attr(context).end()});
  })];
}

// Ranges, since Spirit's classes of characters assert that the text is ASCII.
const auto kSpace = x3::lit(' ') | '\t' | '\n' | '\r';
const auto kLetter = x3::char_('a', 'z') | x3::char_('A', 'Z') | '_';
const auto kInName = kLetter | x3::char_('0', '9') | '.';
const auto kName = x3::lexeme[kLetter >> *kInName];

auto word(const char* text) { return x3::lexeme[x3::lit(text) >> !kInName]; }

// From the loosest binding to the tightest, as in Python.
const x3::rule<class Either> either;
const x3::rule<class Denial> denial;
const x3::rule<class Sum> sum;
const x3::rule<class Factor> factor;

const auto kCall = &(kName >> '(') >>
                   (tell(kName, &Builder::open) > '(' > tell(either, &Builder::argument) % ',' >
                    tell(x3::lit(')'), &Builder::close));
auto list(void (Builder::*method)(const std::string&)) {
  return x3::lit(',') > '[' > tell(x3::double_, method) % ',' > ']';
}
const auto kCurve = (word("interp") >> '(') > either > list(&Builder::x_of_curve) >
                    list(&Builder::y_of_curve) > tell(x3::lit(')'), &Builder::close_curve);
const auto kAtom =
    kCurve | kCall | tell(kName, &Builder::input) | tell(x3::double_, &Builder::number) |
    x3::lexeme['\'' > tell(+~x3::char_('\''), &Builder::input) > '\''] | ('(' > either > ')');
const auto factor_def = then('-' > factor, kNegate) | ('+' > factor) |
                        (kAtom >> -then((x3::lit("**") | '^') > factor, kPower));
const auto kProduct = factor >> *(then('*' > factor, kMultiply) | then('/' > factor, kDivide));
const auto sum_def = kProduct >> *(then('+' > kProduct, kAdd) | then('-' > kProduct, kSubtract));
const auto kComparison = sum >> -(then("<=" > sum, kAtMost) | then(">=" > sum, kAtLeast) |
                                  then('<' > sum, kLess) | then('>' > sum, kGreater) |
                                  then("==" > sum, kEqual) | then("!=" > sum, kUnequal));
const auto denial_def = then(word("not") > denial, kNot) | kComparison;
const auto kBoth = denial >> *then(word("and") > denial, kAnd);
const auto either_def = kBoth >> *then(word("or") > kBoth, kOr);

BOOST_SPIRIT_DEFINE(either, denial, sum, factor)

}  // namespace

Formula parse_expression(const std::string& text) {
  if (text.size() > kLongestText)
    throw UserError(fmt::format("has over {} characters.\n  Split it into fields.", kLongestText));
  Builder builder{{text}};
  auto at = text.begin();
  try {
    if (x3::phrase_parse(at, text.end(), x3::with<Builder>(builder)[either], kSpace) &&
        at == text.end()) {
      return std::move(builder.formula);
    }
  } catch (const x3::expectation_failure<decltype(at)>& failure) {
    at = failure.where();
  }
  throw UserError(fmt::format(
      "cannot be read {}.\n  Write it like \"depth * (speed + 0.5)\", or \"where(0 < h and h < 2, "
      "h^2, 0)\", or \"interp(h, [0, 1, 3], [0, 0.4, 1])\".",
      at == text.end() ? "to its end"
                       : fmt::format("from \"{}\" on", std::string(at, text.end()))));
}

}  // namespace quorra::study
