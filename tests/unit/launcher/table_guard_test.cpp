// A column of weights in design.table may be edited only if no attempt had a way to read it.
#include <gmock/gmock.h>

#include "launcher/work_dirs.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"
#include "study/config/withheld_columns.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kWeights[] = "weights.columns = ['rate']\n";
constexpr char kPlain[] = "command = ['sh', 'job.sh', '{inflow}']\n";

class TableGuardTest : public testing::Test {
 protected:
  TableGuardTest() { write("job.sh", "echo $1"); }

  void write(const std::string& name, const std::string& text) const {
    replace_file((home_ / name).lexically_normal(), text, 0755);
  }
  study::Study study_with(const std::string& runs, const std::string& weights = kWeights,
                          const std::string& rate = "0.5") const {
    write("in/events.csv", "inflow,rate\n1," + rate + "\n2,0.1\n");
    write("a.toml",
          "name = 'a'\ncells = 9\nsteps = 1\ndesign.table = 'in/events.csv'\n"
          "fields.peak.keep_values = true\n" +
              weights + "[runs]\ncount = 2\n" + runs);
    return study::read_study(home_ / "a.toml");
  }
  void launch(const study::Study& study) {
    WorkDirs(study, dir_, {.secret = "secret"}, 2).prepare({0, ++attempts_});
  }
  bool may_be_edited() const try {
    const study::Study before = study_with(kPlain);
    study::check_columns_were_withheld(before, study_with(kPlain, kWeights, "0.7"), dir_);
    return true;
  } catch (const UserError& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr("weights.table"));
    return false;
  }
  bool may_be_edited_after(const std::string& runs) {
    fs::remove_all(dir_);
    launch(study_with(runs));
    return may_be_edited();
  }

  const ScratchDirectory scratch_;
  const fs::path home_ = scratch_.path / "site/user/project/home";
  const fs::path dir_ = scratch_.path / "study";
  uint32_t attempts_ = 0;
};

TEST_F(TableGuardTest, ItMayIfSolversGetOnlyTheirParameters) {
  write("case/deck", "{inflow}");
  write("solver", "\177ELF {home}");
  EXPECT_TRUE(may_be_edited_after("command = ['./solver', 'case']\ntemplates = ['case']"));
  EXPECT_TRUE(may_be_edited_after(kPlain));
  launch(study_with(kPlain));
  EXPECT_TRUE(may_be_edited());
}

TEST_F(TableGuardTest, NotIfTheyGetTheTableOrAWayToItsOriginal) {
  write("reads.sh", "cat ${0%/*}/in/events.csv");
  write("solver", "\177ELF in/events.csv");
  write("case/deck", "{home}");
  write("steering", (home_ / "in/ev*").string());
  for (const char* runs :
       {"command = ['cat', 'in/events.csv']", "command = ['ls', 'in']", "command = ['./solver']",
        "command = ['sh', '-c', 'cd . && ./solver']", "command = ['sh', 'reads.sh']",
        "command = ['sh', '{home}/job.sh']", "command = ['cat', 'steering']"})
    EXPECT_FALSE(may_be_edited_after(runs)) << runs;
  for (const std::string more : {"links = ['in']", "links = ['{home}/in']", "templates = ['in']",
                                 "templates = ['case']", "environment.TOP = '{home}'"})
    EXPECT_FALSE(may_be_edited_after(kPlain + more)) << more;
}

TEST_F(TableGuardTest, NorIfItWasAParameterOfEarlierRuns) {
  launch(study_with(kPlain, ""));
  launch(study_with(kPlain));
  EXPECT_FALSE(may_be_edited());
}

TEST_F(TableGuardTest, NorIfTheNotesAreLost) {
  launch(study_with(kPlain));
  fs::remove_all(dir_ / "launcher");
  EXPECT_FALSE(may_be_edited());
  launch(study_with(kPlain));
  EXPECT_FALSE(may_be_edited());
}

}  // namespace
}  // namespace quorra::launcher
