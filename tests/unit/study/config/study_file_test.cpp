#include "study/config/study_file.h"

#include <gmock/gmock.h>

#include "platform/os/files.h"
#include "study/config/resumed_study.h"
#include "study/config/revision.h"
#include "unit/scratch.h"

namespace quorra::study {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct Text {
  std::string top = "cells = 1000\nsteps = 4";
  std::string fields = "[fields.depth]";
  std::string runs = "count = 10";
  std::string server;

  Study parse() const {
    return parse_study(
        "name = \"dam\"\n" + top + "\n" + fields + "\n[runs]\n" + runs + "\n[server]\n" + server,
        "dam.toml", "/home");
  }
  void operator()() const { parse(); }
};

auto IsRefusedWith(const auto&... parts) {
  return ThrowsMessage<UserError>(AllOf(HasSubstr(""), HasSubstr(parts)...));
}

TEST(StudyFile, DefaultsAreTheDocumentedOnes) {
  const Study study = Text{}.parse();
  EXPECT_THAT(study.estimator.percentiles, ElementsAre(1, 5, 50, 95, 99));
  EXPECT_EQ(study.fields.at(0).precision, estimator::Precision::kFloat32);
  EXPECT_EQ(study.runs.max_attempts, 5);
  EXPECT_EQ(study.server.replicas, 2);
  EXPECT_EQ(study.server.coordinators, 2);
  EXPECT_EQ(Text{.server = "ranks = 1"}.parse().server.replicas, 1);
}

TEST(StudyFile, ANameThatALaterReleaseReservedBindsOnlyNewStudies) {
  const Study stored = Text{.fields = "[fields.run_order]"}.parse();
  EXPECT_EQ(stored.fields.at(0).name, "run_order");
  const ScratchDirectory scratch;
  replace_file(scratch.path / "dam.toml", stored.text);
  EXPECT_THAT([&] { read_new_study(scratch.path / "dam.toml"); },
              IsRefusedWith("Rename the field"));
}

TEST(StudyFile, RankTimeoutIsNeverShorterThanAHealthyRanksSilence) {
  EXPECT_EQ(Text{.server = "rank_timeout = 0.3"}.parse().server.rank_timeout, 2s);
  EXPECT_EQ(Text{.server = "rank_timeout = 2.5"}.parse().server.rank_timeout, 2500ms);
}

TEST(StudyFile, ARelayListensOnThePortThatSolversCallUnlessTheFileSaysAnother) {
  const ServerSpec same =
      Text{.server = "relay_address = ['a.org:7000', '[::1]:7000']"}.parse().server;
  EXPECT_EQ(same.relay_port, 7000);
  EXPECT_THAT(same.relay_addresses, ElementsAre("a.org:7000", "[::1]:7000"));
  EXPECT_EQ(Text{.server = "relay_address = 'a:443'\nrelay_port = 7443"}.parse().server.relay_port,
            7443);
  for (const std::string unclear : {"'a:443'", "['a:7000', 'b:7001']"})
    EXPECT_THAT(Text{.server = "relay_address = " + unclear}, IsRefusedWith("server.relay_port"));
  for (const std::string bad : {"", "a", ":7000", "a:0", "a:70000", "a b:7000", "tcp://a:7000",
                                "::1:7000", "a:7000,b:7000"})
    EXPECT_THAT(Text{.server = "relay_address = '" + bad + "'"}, IsRefusedWith("no host and port"));
}

TEST(StudyFile, RunsThatWereGivenEmptyRowsOrUnitsKeepTheirRows) {
  const ScratchDirectory scratch;
  const std::filesystem::path file = scratch.path / "dam.toml", stored = scratch.path / "study";
  const auto with_runs = [&](int count) {
    replace_file(file,
                 "name = 'dam'\ncells = 9\nsteps = 1\ndesign.table = 't.csv'\n[fields.depth]\n"
                 "[runs]\ncount = " +
                     std::to_string(count));
  };
  const std::string table = "q,n\nm3/s,-\n,\n1,2\n,\n";
  with_runs(3);
  const Study old = parse_study(*read_file(file), file, scratch.path, table);
  StudyDirectory::create(stored, old);
  EXPECT_EQ(read_study(StudyDirectory(stored)).design.given.rows, old.design.given.rows);

  replace_file(scratch.path / "t.csv", table);
  EXPECT_THAT([&] { read_study(file); }, IsRefusedWith("line 2", "units"));
  EXPECT_EQ(read_study_to_start(file, stored).design.given.rows, old.design.given.rows);
  with_runs(4);
  EXPECT_THAT([&] { read_study_to_start(file, stored); }, IsRefusedWith("empty row for run 3"));
  replace_file(scratch.path / "t.csv", "q,n\nm3/s,-\n,\n1,2\n3,4\n");
  EXPECT_THAT(read_study_to_start(file, stored).design.given.rows.back(), ElementsAre("3", "4"));
}

TEST(StudyFile, ASourceThatIsNotKeptTakesNoRoomAndASmallPlaceNoMoreThanItsOwn) {
  const Layout layout = Text{.fields = R"(
      places.wall.cells = 20
      fields.depth.keep = false
      fields.p = {place = "wall", steps = 2}
      fields.peak = {derive = "peak", from = "depth"})"}
                            .parse()
                            .fresh_layout();
  EXPECT_EQ(layout.run_values({0, layout.shards()}), 2 * 20 + 1000);
  EXPECT_EQ(layout.sends(), 4 + 2);
  EXPECT_EQ(layout.slab(1, layout.slab_index(0, 1)).cells, 4);
  EXPECT_EQ(layout.slab(2, layout.slab_index(0, 1)).cells, 0);
}

TEST(StudyFile, MistakesInFieldsAndPlacesAreExplained) {
  const auto with = [](const std::string& more) {
    return Text{.fields = "fields.depth = {}\n" + more};
  };
  EXPECT_THAT(with("fields.a = {keep = false}"), IsRefusedWith("fields.a is not kept"));
  EXPECT_THAT(with("fields.a = {fill_value = -1}"), IsRefusedWith("needs `missing`"));
  EXPECT_THAT(with("fields.a = {outside = nan}"), IsRefusedWith("needs `missing`"));
  EXPECT_THAT(with("fields.a = {outside = inf}"), IsRefusedWith("a finite number"));
  EXPECT_THAT(with("fields.a = {expression = 'depth', outside = 0}"), IsRefusedWith("outside"));
  EXPECT_THAT(with("fields.a = {place = 'wall'}"), IsRefusedWith("fields.a.place cannot be"));
  EXPECT_THAT(with("fields.a = {derive = 'peak'}"), IsRefusedWith("needs `from`"));
  EXPECT_THAT(with("fields.a = {derive = 'peak', from = 'a'}"), IsRefusedWith("from cannot be"));
  EXPECT_THAT(with("fields.a = {derive = 'time_above', from = 'depth'}"), IsRefusedWith("`above`"));
  EXPECT_THAT(with("fields.a = {derive = 'time_of_peak', from = 'depth'}"),
              IsRefusedWith("[time]"));
  EXPECT_THAT(with("time.times = [0, 1, 2]"), IsRefusedWith("lists 3 times for 4 steps"));
  EXPECT_THAT(with("time.times = [0, 1, 1, 2]"), IsRefusedWith("each later than"));
  EXPECT_THAT(with("places.wall = {}"), IsRefusedWith("places.wall.cells is missing"));
  EXPECT_THAT(with("mesh.shape = [1000]\nplaces.p1.nodes = 1000"), IsRefusedWith("1000 nodes"));
  EXPECT_THAT(with("places.wall.cells = 5\nfields.wall_cell = {}"), IsRefusedWith("would clash"));
}

TEST(Never, IsToldFromTheLastTimeHoweverThatIsRounded) {
  for (const std::vector<double>& times :
       {std::vector{0.0}, {-5.0, -0.1}, {0.0, 0.7}, {1.7e9, 1.7e9 + 1}}) {
    const Never never = Never::after(times, estimator::Precision::kFloat32);
    EXPECT_GE(never.latest, times.back());
    EXPECT_EQ(never.shown(float(times.back())), float(times.back()));
    EXPECT_EQ(never.shown((never.latest + never.stored) / 2), never.latest);
    EXPECT_EQ(never.shown(never.stored), INFINITY);
    EXPECT_TRUE(std::isnan(never.shown(NAN)));
  }
}

estimator::StatedError stated(const std::string& top, const std::string& runs = "count = 10") {
  return Text{.top = "cells = 1000\nsteps = 4\n" + top, .runs = runs}.parse().estimator.stated;
}

TEST(StudyFile, AnErrorIsSharedOutOrGivenForEachPercentile) {
  EXPECT_THAT(stated("error = 2").errors,
              testing::Pointwise(testing::DoubleNear(1e-9), {0.4, 1.0, 2.0, 1.0, 0.4}));
  EXPECT_THAT(stated("percentiles = [99, 50]\nerror = [0.1, 3]").errors, ElementsAre(3, 0.1));
  EXPECT_THAT([] { stated("error = [1, 2]"); }, IsRefusedWith("2 errors for 5 percentiles"));
  EXPECT_THAT([] { stated("error = -1"); }, IsRefusedWith("percentile points"));
  EXPECT_THAT([] { stated("error = 2\nestimator = \"compact\""); }, IsRefusedWith("Keep one"));
  EXPECT_THAT([] { stated("thresholds = [1.5]"); }, IsRefusedWith("error = 2"));
}

TEST(StudyFile, AnErrorIsPlannedForEachDeclaredCountAndAssumesNoOrder) {
  const std::string runs = "count = 4000\nconcurrency = 300\ncommand = [\"solver\"]\n";
  EXPECT_THAT(stated("error = 2", runs + "extensions = [8000, 4000, 6000]").run_counts,
              ElementsAre(4000, 6000, 8000));
  for (const char* key : {"order = \"any\"", "order = \"shuffled\"", "window = 5"})
    EXPECT_EQ(encode(stated("error = 2", runs + key)), encode(stated("error = 2", runs)));
  EXPECT_THAT([&] { stated("", runs + "window = 5"); }, IsRefusedWith("error = 2"));
}

TEST(StudyFile, TimesAndSizesTakeUnits) {
  const Study study = Text{.runs =
                               "count = 1\nstep_timeout = \"1.5 min\"\nsilence_timeout = 2\n"
                               "client_memory = \"2 MiB\""}
                          .parse();
  EXPECT_EQ(study.runs.step_timeout, std::chrono::seconds(90));
  EXPECT_EQ(study.runs.silence_timeout, std::chrono::seconds(2));
  EXPECT_EQ(study.runs.client_memory, 2 << 20);
  EXPECT_THAT(Text{.server = "staging_memory = \"4 gigs\""}, IsRefusedWith("4 gigs", "GiB"));
}

TEST(StudyFile, AMisspeltKeyIsShownWithItsLineAndTheLikelyOne) {
  EXPECT_THAT(Text{.top = "cels = 1000\nsteps = 4"},
              IsRefusedWith("dam.toml:2: cels", "Did you mean \"cells\"?"));
  EXPECT_THAT(Text{.runs = "count = 1\nconcurency = 2"},
              IsRefusedWith("runs.concurency", "Did you mean \"concurrency\"?"));
  EXPECT_THAT(Text{.fields = "[feilds.depth]"}, IsRefusedWith("Did you mean \"fields\"?"));
  EXPECT_THAT(Text{.fields = "[fields.depth]\nprecision = \"float46\""},
              IsRefusedWith("fields.depth.precision", "Did you mean"));
}

TEST(StudyFile, ImpossibleValuesAreRefusedByName) {
  for (const std::string cells : {"0", "-5", "1.5", "\"many\"", "true", "99999999999999"}) {
    EXPECT_THAT(Text{.top = "steps = 4\ncells = " + cells}, IsRefusedWith("cells is ")) << cells;
  }
  const std::string top = Text{}.top + "\n";
  EXPECT_THAT(Text{.top = top + "percentiles = [50, 100]"}, IsRefusedWith("percentiles"));
  EXPECT_THAT(Text{.top = top + "percentiles = [nan]"}, IsRefusedWith("percentiles"));
  EXPECT_THAT(Text{.top = top + "gauges = [1000]"}, IsRefusedWith("cell 1000", "0 to 999"));
  EXPECT_THAT(Text{.top = top + "gauges = [-1]"}, IsRefusedWith("gauges", "negative"));
  EXPECT_THAT(Text{.server = "ranks = 2\nreplicas = 3"}, IsRefusedWith("only 2 ranks"));
  EXPECT_THAT(Text{.fields = "[fields.h]\n[fields.h_upper]"}, IsRefusedWith("h_upper", "clash"));
  for (const std::string name : {"run", "failed_run", "threshold", "parameter_q",
                                 "failed_parameter_q", "h_exceedance", "h_exceedance_upper"}) {
    EXPECT_THAT(Text{.fields = "[fields.h]\n[fields." + name + "]"}, IsRefusedWith(name, "clash"));
  }
  EXPECT_THAT(Text{.fields = ""}, IsRefusedWith("[fields.depth]"));
  EXPECT_THAT(Text{.runs = ""}, IsRefusedWith("runs.count is missing"));
  EXPECT_THAT(Text{.top = "cells = = 1"}, IsRefusedWith("dam.toml:2", "not valid TOML"));
}

TEST(StudyFile, VeryLongKeysAndUnitsDoNotOverflowTheStack) {
  std::string key = "a";
  while (key.size() < 400'000) key += ".\",\"";
  EXPECT_THAT(Text{.top = key + " = 1"}, IsRefusedWith("dam.toml:2", "dots in a key"));
  const std::string top = "cells = 1000\nsteps = 4\n", dots(99, '.');
  EXPECT_THAT(Text{.top = top + "time.units = 's since" + std::string(100'000, ' ') + "2020'"},
              IsRefusedWith("over 500 letters"));
  const std::string command = "command = ['" + dots + "', \"\"\"\\\"" + dots + "\"\"\"\"]";
  EXPECT_NO_THROW((Text{.top = top + "# it's " + dots, .runs = "count = 1\n" + command}.parse()));
}

TEST(Revision, MayChangeHowAStudyRunsButNotWhatItMeans) {
  const auto revise_to = [](const Text& text) {
    return [=] {
      check_revision(Text{}.parse(), text.parse(), Text{}.parse().fresh_layout(), 0, "/d");
    };
  };
  EXPECT_NO_THROW(revise_to({.runs = "count = 11\ncommand = [\"x\"]", .server = "ranks = 5"})());
  EXPECT_THAT(revise_to({.top = "cells = 999\nsteps = 4\nseed = 1"}),
              IsRefusedWith("cells was 1000, and is now 999", "seed was 0"));
  EXPECT_THAT(revise_to({.runs = "count = 9"}), IsRefusedWith("may only grow"));
}

}  // namespace
}  // namespace quorra::study
