#include "study/sampling/saved_table.h"

#include <gmock/gmock.h>

#include "platform/base/errors.h"
#include "platform/base/text.h"

namespace quorra::study {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(SavedTable, EveryProgramsFileGivesTheSameTable) {
  const std::string clean = "q,n\n1.5,0.03\n2.5,0.04\n";
  const std::string saved[] = {
      "q,n\r\n1.5,0.03\r\n2.5,0.04\r\n,\r\n,\r\n",
      ",,,\n,q,n,\n,1.5,0.03,\n,,,\n,2.5,0.04,\n\"\",\"\",\"\",\"\"\n",
      "q,n\r1.5,0.03\r2.5,0.04\r",
      ",q,n\n0,1.5,0.03\n7,2.5,0.04\n",
      "Unnamed: 0,q,n\n0,1.5,0.03\n1,2.5,0.04\n",
      "\"\",\"q\",\"n\"\n\"1\",1.5,0.03\n\"2\",2.5,0.04\n",
      "\"\";\"q\";\"n\"\n\"1\";1,5;0,03\n\"2\";2,5;0,04\n",
      "sep=;\nq;n\n1.5;0.03\n2.5;0.04\n;\n",
      "q\tn\n1,5\t0,03\n2,5\t0,04\n\t\n",
      "# q,n\n1.5,0.03\n2.5,0.04\n",
      *recoded("\xEF\xBB\xBFq\tn\r\n1.5\t0.03\r\n2.5\t0.04\r\n", "UTF-8", "UTF-16LE")};
  for (const std::string& bytes : saved) EXPECT_EQ(plain_csv(bytes, "t.csv"), clean) << bytes;
}

TEST(SavedTable, APlainFileIsKeptAsItIs) {
  for (const char* text :
       {"\xEF\xBB\xBFq, mesh\r\n1.50,\"a, \"\"b\"\"\"\r\n\r\n2e3,", "period\n10\n100\nPMF\n",
        "q,day,note\n+1,01.02.2020,\n1d3,2020-02-01,x;y\n-2,3,\n", "mesh\nfine\ncoarse\n", "",
        "u,gates,banks\n(1.5 0 0),1 2 3,\"1,2,3\"\n(2 0 0),1 12,\"4,5,6\"\n"})
    EXPECT_EQ(plain_csv(text, "t.csv"), text);
}

TEST(SavedTable, WhatASolverWouldMisreadIsNamed) {
  const std::pair<const char*, const char*> mistakes[] = {
      {"q,n\nm3/s,-\n1,2\n3,4\n", "line 2 of t.csv has no numbers"},
      {"q\n[m3/s]\n1\n", "line 2 of t.csv has no numbers"},
      {"q,n\nm3/s,1\n1,2\n3,4\n", "line 2 of t.csv has no numbers"},
      {"q,n\n1,2\nq,n\n3,4\n", "line 3 of t.csv has no numbers"},
      {"q,n\n1,2\n3,4\n,\nSource: me,\n", "line 5 of t.csv has no numbers"},
      {"q,n\n1,2\n3,4\nTotal,6\n", "line 4 of t.csv holds totals"},
      {"q,n\n1,2\n3,\n", "line 3 of t.csv has \"\" for n"},
      {"q,n\n1,2\nNA,4\n5,6\n", "\"NA\" for q"},
      {"q,n\n1,2\n#DIV/0!,4\n5,6\n", "\"#DIV/0!\" for q"},
      {"q,n\n\"1,5\",2\n", "\"1,5\" for q"},
      {"q\tn\n1,200\t2\n", "\"1,200\" for q"},
      {"q;n\n1.200;0,5\n", "may mark thousands"},
      {"q;n\n950.5;1\n1,200;2\n", "has 1,200, whose \",\" may mark thousands"},
      {"q;n\n1,200;0.035\n", "may mark thousands"},
      {"q;n\n950;1\n1,200;2\n", "may mark thousands"},
      {"q;n\n950;1\n1.200;2\n", "may mark thousands"},
      {"q\n101\nNaN\n103\n", "\"NaN\" for q"},
      {"q\n101\n-NaN\n103\n", "\"-NaN\" for q"},
      {"q\n101\n+nan\n103\n", "\"+nan\" for q"},
      {"q\n101\n-nan(ind)\n103\n", "\"-nan(ind)\" for q"},
      {"q\n101\n1.#QNAN\n103\n", "\"1.#QNAN\" for q"},
      {"q;n\n12;1\n1,125;2\n", "If this one is decimal"},
      {"q\n101\n-nan\n", "\"-nan\" for q"},
      {"q;n\n1.200,5;2\n", "\"1.200,5\" for q"},
      {"q,n\n1 200,2\n", "\"1 200\" for q"},
      {"q,n\n1,2\n5-,2\n", "\"5-\" for q"},
      {"q,n\n5%,2\n", "\"5%\" for q"},
      {"q\n1,5\n", "decimal points"},
      {"Flood cases,\nq,n\n1,2\n", "line 1 of t.csv has a column called \"Flood cases\""}};
  for (const auto& [text, message] : mistakes) {
    EXPECT_THAT([text = text] { plain_csv(text, "t.csv"); },
                ThrowsMessage<UserError>(HasSubstr(message)))
        << text;
  }
}

TEST(SavedTable, ThreeDecimalsAreNotTakenForThousands) {
  EXPECT_EQ(plain_csv("q;n\n1,250;1\n2,500;2\n", "t.csv"), "q,n\n1.250,1\n2.500,2\n");
  EXPECT_EQ(plain_csv("q;n\n1,125;0,5\n12;1\n", "t.csv"), "q,n\n1.125,0.5\n12,1\n");
  EXPECT_EQ(plain_csv("q;n\n1.125;0.5\n12;1\n", "t.csv"), "q,n\n1.125,0.5\n12,1\n");
}

TEST(SavedTable, AColumnOfTextIsLeftAsItIsWritten) {
  EXPECT_EQ(plain_csv("q\n1\nnan\n", "t.csv", {"q"}), "q\n1\nnan\n");
  EXPECT_EQ(plain_csv("gates;q\n1,2;1,5\n;2\n", "t.csv", {"gates"}),
            "gates,q\n\"1,2\",1.5\n\"\",2\n");
}

}  // namespace
}  // namespace quorra::study
