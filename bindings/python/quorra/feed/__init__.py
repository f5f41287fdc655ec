"""`quorra feed`: streams the files that a solver writes. docs/guide/feed.md is the guide.

src/cli/feed.cpp reads the command line and the study, and then becomes this program.
"""
