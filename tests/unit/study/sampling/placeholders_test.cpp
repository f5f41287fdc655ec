#include <gmock/gmock.h>

#include "platform/base/errors.h"
#include "study/sampling/placeholder_check.h"

namespace quorra::study {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

const Placeholders kValues = {{"inflow", "812.5"}, {"gates", "3"}, {"mesh", "fine"}, {"run", "7"}};

// Why a study with this one template is refused, or nothing. Its command has `argument`.
std::string refusal_of(const std::string& file, std::string_view text,
                       std::string_view argument = "", std::vector<std::string> allowed = {}) try {
  PlaceholderCheck check({.given = parse_csv("inflow,mesh\n1,fine\n2.5,coarse\n", "t.csv"),
                          .not_placeholders = std::move(allowed)},
                         2);
  check.add_value("runs.command", argument);
  is_text(text) ? check.add_template(file, text) : check.add_unfilled(file, text, "Save it anew.");
  check.finish();
  return "";
} catch (const UserError& error) {
  return error.what();
}

TEST(Placeholders, FormatsAndJinjasAreFilled) {
  EXPECT_EQ(
      fill("{inflow:8.2f}|{inflow:.3e}|{run:04d}|{gates:.1f}|{mesh:>6}|{inflow:<7}|", kValues),
      "  812.50|8.125e+02|0007|3.0|  fine|812.5  |");
  EXPECT_EQ(fill("{{ inflow }} {{ gates}} {{ other }}", kValues), "812.5 3 {{ other }}");
  EXPECT_THROW(fill("{inflow:d}", kValues), UserError);
  EXPECT_THROW(fill("{mesh:.1f}", kValues), UserError);
}

TEST(Placeholders, OtherLanguagesKeepTheirBraces) {
  const std::pair<const char*, const char*> files[] = {
      {"U", "inlet { type fixedValue; value uniform ($Q 0 0); } a { inflow 3; } #{ x; #} 9{0}"},
      {"in.json", R"({"inflow": {"a": [1]}, "out": "step_{time}.vtu", "b": {}})"},
      {"in.yaml", "a: {inflow: 3}\nb: {inflow: 3, mesh: x}"},
      {"job.sh", "inflow=$1; echo ${inflow} ${inflow:-3} ${x} {a,b}; awk '{print}; /x/ {next}'"},
      {"job.sh", "awk '{ inflow += $2 } END { print inflow }'; f() { run; }; find -exec a {} +"},
      {"job.sh", "python -c 'inflow = 2; print(f\"{inflow:.2f} {x}\")'"},
      {"a.c", "double q[] = { inflow }, r[] = {inflows}, s[] = {x}; if (x) {inflow++;}"},
      {"a.py", "inflow = 2 * 3\nprint(f'{inflow:.2f} {inflows} {x} {inflow!r} {run:03d}')"},
      {"a.py", "DECK = '''\nQ = {inflow:.3f}\n'''\nDECK.format(inflow=2)"},
      {"a.tex", "\\begin{document} x_{max} \\label{inflows}"}};
  for (const auto& [file, text] : files) {
    EXPECT_EQ(fill(text, kValues), text);
    EXPECT_EQ(refusal_of(file, text, "{inflow}"), "") << text;
  }
  EXPECT_EQ(refusal_of("a.c", "double q[] = {{inflow}};"), "");
  EXPECT_EQ(fill("double q[] = {{inflow}};", kValues), "double q[] = {812.5};");
  EXPECT_EQ(refusal_of("in.json", R"({"q":{inflow}})"), "");
}

TEST(Placeholders, WhatIsMeantForAParameterIsRefusedEvenIfThatHasAnotherPlaceholder) {
  for (const std::string mark : {"{inflw}", "{Inflow}", "{infolw}", "{inflw:.3f}", "{{ inflw }}",
                                 "{ inflow }", "{inflow*2}", "{{inflow}}", "{{ inflow | round }}",
                                 "{inflow:8.2}", "{inflow:%f}", "{inflow:d}", "{mesh:.1f}"}) {
    EXPECT_THAT(refusal_of("in.txt", "a\nQ = " + mark, "{inflow}"),
                AllOf(HasSubstr("in.txt:2: "), HasSubstr(mark)));
    EXPECT_THAT(refusal_of("in.txt", "{inflow}", "--q " + mark), HasSubstr("runs.command: "));
  }
  using namespace std::literals;
  EXPECT_THAT(refusal_of("in.txt", "{\0m\0e\0s\0h\0}\0"sv, "{mesh}"), HasSubstr("Save it anew."));
}

TEST(Placeholders, AParameterWithoutOneMakesAnyMarkSuspect) {
  for (const std::string mark :
       {"{discharge}", "${inflow}", "$inflow", "@inflow@", "%inflow%", "<inflow>"}) {
    const std::string text = "inflow of " + mark + " m3/s";
    EXPECT_THAT(refusal_of("in.txt", text), AllOf(HasSubstr("in.txt:1: "), HasSubstr(mark)));
    EXPECT_EQ(refusal_of("in.txt", text, "{inflow}"), "");
    EXPECT_EQ(refusal_of("in.txt", text, "", {mark}), "");
  }
  EXPECT_THAT(refusal_of("a.py", "q = '{inflw}'"), HasSubstr("Did you mean {inflow}?"));
}

TEST(Placeholders, AnUnknownNameThatIsASettingsWholeValueIsRefused) {
  for (const char* text : {"Q = {flow}", "Q: {flow}\r\n", "Q {flow};", "<Q>{flow}</Q>",
                           "{flow}  ! m3/s", "{\"Q\": \"{flow}\"}", "Q = {flow:.2f} m3/s"}) {
    EXPECT_THAT(refusal_of("in.txt", text, "{inflow}"), HasSubstr("names no parameter")) << text;
    EXPECT_EQ(refusal_of("in.txt", text, "{inflow}", {"{flow}", "{flow:.2f}"}), "") << text;
  }
}

TEST(Placeholders, OneThatPythonElsewhereInItsFileKeepsFromBeingFilledIsRefused) {
  for (const std::string mark : {"{inflow:.2f}", "{{ inflow }}"}) {
    const std::string text = "echo " + mark + " > deck\npython -c 'print(f\"{x}\")'";
    EXPECT_THAT(refusal_of("job.sh", text), AllOf(HasSubstr("job.sh:1: "), HasSubstr(mark)));
    EXPECT_THAT(refusal_of("job.sh", text, "{inflow}"), HasSubstr(mark));
    EXPECT_EQ(refusal_of("job.sh", text, "", {mark}), "");
  }
}

TEST(Placeholders, ASolverMayLookItsParametersUp) {
  EXPECT_EQ(refusal_of("job.sh", "inflow=$(awk 'NR == {run} + 2 {print}' t.csv); ./a ${inflow}"),
            "");
  EXPECT_EQ(refusal_of("a.py", "print(f'{row} {inflow:.1f}')"), "");
}

}  // namespace
}  // namespace quorra::study
