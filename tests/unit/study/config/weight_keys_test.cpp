#include <gmock/gmock.h>

#include "platform/os/files.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/config/weight_keys.h"
#include "unit/scratch.h"

namespace quorra::study {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class WeightKeys : public ::testing::Test {
 protected:
  Study read() const {
    replace_file(scratch.path / "rates.csv", rates);
    replace_file(scratch.path / "events.csv", events);
    replace_file(scratch.path / "a.toml",
                 "name = 'a'\ncells = 9\nsteps = 1\ndesign.table = 'events.csv'\n"
                 "fields.peak.keep_values = true\n" +
                     more + "\n[weights]\n" + keys + "\n[runs]\n" + runs);
    return read_study(scratch.path / "a.toml");
  }

  std::string refusal(const std::optional<Study>& before = {}) const try {
    const Study study = read();
    if (before) check_revision(*before, study, before->fresh_layout(), 3, "dir");
    return "";
  } catch (const UserError& error) {
    return error.what();
  }

  const ScratchDirectory scratch;
  std::string more, keys = "table = 'rates.csv'\ncolumns = ['rate']", runs = "count = 3";
  std::string rates = "rate\n0.5\n0\n1e-6\n";
  std::string events = "event,inflow,rate\na,1.5,1\nb,2.5,1\nc,3.5,1\n";
};

TEST_F(WeightKeys, ATableReadsAlikeHoweverItWasSaved) {
  for (const char* saved :
       {"rate\n0.5\n0\n1e-6", ",rate\n0,0.5\n1,0.0\n2,1e-06\n", "# rate\n+.5\n-0\n0.000001\n",
        "\"\",\"event\",\"rate\"\n\"1\",\"a\",0.5\n\"2\",\"b\",0\n\"3\",\"c\",1e-06\n",
        "\xEF\xBB\xBFinflow;rate;n\r\n1,50;0,5;NA\r\n2,50;0;1\r\n3,50;1,00E-06;2\r\n;;\r\n"}) {
    rates = saved;
    const Study study = read();
    EXPECT_THAT(study.weights.rates, ElementsAre(ElementsAre(0.5, 0, 1e-6))) << saved;
    EXPECT_EQ(parse_study(study.text, "", "/nowhere", study.table_text).weights.digest,
              study.weights.digest);
  }
}

TEST_F(WeightKeys, WeightsThatAreNotNamedDoNotGoUnnoticed) {
  keys = "";
  EXPECT_EQ(warnings_about(read()), "");
  events = "inflow,Weight\n1,0.5\n2,0.1\n3,0.01\n";
  EXPECT_THAT(warnings_about(read()), HasSubstr("columns = [\"Weight\"]"));
  keys = "columns = ['Weight']";
  EXPECT_EQ(warnings_about(read()), "");
}

TEST_F(WeightKeys, ABadWeightIsRefusedWithItsRow) {
  for (const std::string bad : {"-1e-9", "nan", "NA", "", "inf", "1%", "#DIV/0!", "1/100"}) {
    rates = "event,rate\n\na,1\nb," + bad + "\nc,1\n";
    EXPECT_THAT(refusal(), HasSubstr("line 4 of"));
    EXPECT_THAT(refusal(), HasSubstr("the row of run 1, has \"" + bad + "\" for rate"));
  }
}

TEST_F(WeightKeys, RowsThatCouldBeOtherRunsAreRefused) {
  for (const auto& [saved, why] : {std::pair{"rate\n1\n\n1\n", "has 2 rows"},
                                   {"rate\n1\n1\n1\n3\n", "has 4 rows"},
                                   {"rate\n", "has 0 rows"},
                                   {"rate\n0\n0\n0\n", "0 in every row"},
                                   {"event,rate\na,1\nc,1\nb,1\n", "run 1, has \"c\" for event"},
                                   {"inflow,rate\n3.5,1\n2.5,1\n1.5,1\n", "design.table has \"1.5"},
                                   {"rate,draw\n1,1\n1,2\n1,3\n", "it should have \"0\""}}) {
    rates = saved;
    EXPECT_THAT(refusal(), HasSubstr(why));
  }
}

TEST_F(WeightKeys, ARowIsForItsDrawInEveryScenario) {
  more = "scenarios.low.levee = 0\nscenarios.high.levee = 2", runs = "count = 6";
  EXPECT_THAT(read().weights.rates, ElementsAre(ElementsAre(0.5, 0.5, 0, 0, 1e-6, 1e-6)));
}

TEST_F(WeightKeys, NoMapIsUnweightedByMistake) {
  for (const auto& [lines, why] : {std::pair{"fields.depth = {}", "weighted = false"},
                                   {"fields.peak.tolerance = 1", "assumes equal weights"},
                                   {"fields.peak.sensitivity = true", "assumes equal weights"}}) {
    more = lines;
    EXPECT_THAT(refusal(), HasSubstr(why));
  }
  more = "fields.depth.weighted = false";
  EXPECT_THAT(read().weights.fields, ElementsAre("peak"));
  more = "return_periods = [100]", keys = "";
  EXPECT_THAT(refusal(), HasSubstr("needs each run's annual rate"));
  keys = "withdrawn = [3]";
  EXPECT_THAT(refusal(), HasSubstr("the runs are 0 to 2"));
}

TEST_F(WeightKeys, AColumnOfTheDesignMayChangeOnlyIfItWasNothingButWeights) {
  const auto may_change = [&](const char* first_keys) {
    keys = first_keys;
    const Study before = read();
    keys = "columns = ['rate']", ++events[events.size() - 2];
    return refusal(before).empty();
  };
  EXPECT_TRUE(may_change("columns = ['rate']"));
  EXPECT_FALSE(may_change(""));
  runs += "\ncommand = ['solver', '{rate}']";
  EXPECT_FALSE(may_change("columns = ['rate']"));
  for (const std::string form : {"{rate:.3f}", "{{ rate }}"}) {
    runs = "count = 3\ncommand = ['solver', '" + form + "']";
    EXPECT_FALSE(may_change("columns = ['rate']")) << form;
  }
}

TEST_F(WeightKeys, WeightsAreNoInput) {
  keys = "columns = ['rate']", more = "fields.depth = {weighted = false, sensitivity = true}";
  events = "run,event,rate,inflow\n0,\"a, b\",.1,1\n1,c,.2,2\n2,d,.3,3\n";
  const Study study = read();
  EXPECT_THAT(study.fields[0].inputs, ElementsAre(testing::Field(&Input::name, "event"),
                                                  testing::Field(&Input::name, "inflow")));
  EXPECT_EQ(design_without_weights(study).given.describe(1), "event=c, inflow=2");
}

TEST_F(WeightKeys, RatesThatBeganAsAnInputCanBeCorrected) {
  keys = "", more = "fields.depth = {weighted = false, sensitivity = true}";
  const Layout layout = read().fresh_layout();
  auto next = [&, before = read()]() mutable {
    const Study study = with_first_inputs(read(), layout);
    check_revision(before, study, layout, 3, "dir");
    before = study;
  };
  keys = "columns = ['rate']";
  EXPECT_NO_THROW(next());
  events = "event,inflow,rate\na,1.5,3\nb,2.5,1\nc,3.5,2\n";
  EXPECT_NO_THROW(next());
  events += "d,0.5,1\n";
  EXPECT_THROW(next(), UserError) << "it changes each run's quantile of the inflow";
}

TEST_F(WeightKeys, ASortedTableIsKnownByAnyColumnThatShowsIt) {
  events = "event,inflow\na,1.5004\nb,2.5004\nc,3.5004\n";
  for (const char* sorted :
       {",rate\n2,.1\n0,.2\n1,.3\n", "id,rate\n3,.1\n1,.2\n2,.3\n",
        "Storm,rate\nc,.1\na,.2\nb,.3\n", "inflow,rate\n3.5,.1\n1.5,.2\n2.5,.3\n"}) {
    rates = sorted;
    EXPECT_THAT(refusal(), HasSubstr("wrong run")) << sorted;
  }
  for (const char* sound :
       {"run,rank,rate\n0,3,.1\n1,1,.3\n2,2,.2\n", ",Storm,rate\n2,a,.1\n0,b,.2\n1,c,.3\n",
        "inflow,rate\n1.5,.1\n2.5,.2\n3.5,.3\n", "rate\n3\n1\n2\n", ",rate\n,3\n,1\n,2\n"}) {
    rates = sound;
    EXPECT_EQ(refusal(), "") << sound;
  }
}

TEST_F(WeightKeys, SortingTheFormerWeightsIsNoReweighting) {
  runs = "count = 6", events = "inflow\n1\n2\n3\n4\n5\n6\n";
  rates = "rate\n.3\n.1\n.6\n.2\n.5\n.4\n";
  const Study before = read();
  for (const char* moved : {"rate\n.1\n.3\n.6\n.2\n.5\n.4\n", "rate\n4\n5\n2\n6\n1\n3\n",
                            "rate\n.1\n.2\n.3\n.4\n.5\n9\n"}) {
    rates = moved;
    EXPECT_THAT(refusal(before), HasSubstr("have been sorted")) << moved;
  }
  for (const char* corrected : {"rate\n.3\n.9\n.6\n.2\n.5\n.4\n", "rate\n3\n1\n6\n2\n5\n4\n"}) {
    rates = corrected;
    EXPECT_EQ(refusal(before), "") << corrected;
  }
  rates = "run,rate\n0,.6\n1,.5\n2,.4\n3,.3\n4,.2\n5,.1\n";
  EXPECT_EQ(refusal(before), "");
  rates = "rate\n.6\n.5\n.4\n.3\n.2\n.1\n";
  EXPECT_THAT(refusal(before), HasSubstr("have been sorted"));
  events = "rate\n.3\n.1\n.6\n.2\n.5\n.4\n";
  EXPECT_THAT(refusal(), HasSubstr("have been sorted"));
}

TEST_F(WeightKeys, RevisedWeightsNeedSomethingThatTellsTheirRowsApart) {
  const auto may_become = [&](const char* first, const char* then) {
    rates = first;
    const Study before = read();
    rates = then;
    return refusal(before).empty();
  };
  EXPECT_FALSE(may_become("rate\n.5\n.3\n.1\n", "rate\n.6\n.2\n.1\n")) << "it may be kept sorted";
  EXPECT_FALSE(may_become("rate\n.3\n.3\n.1\n", "rate\n.9\n.3\n.1\n"));
  EXPECT_FALSE(may_become(",rate\n0,.5\n1,.3\n2,.1\n", ",rate\n0,.6\n1,.2\n2,.1\n"));
  EXPECT_TRUE(may_become("rate\n.5\n.3\n.1\n", "run,rate\n0,.6\n1,.2\n2,.1\n"));
  EXPECT_TRUE(may_become("storm,rate\nx,.5\ny,.3\nz,.1\n", "storm,rate\nx,.3\ny,.5\nz,.2\n"));
  EXPECT_TRUE(may_become("band,rate\nx,.3\nx,.3\nz,.1\n", "band,rate\nx,.4\nx,.4\nz,.2\n"));
}

}  // namespace
}  // namespace quorra::study
