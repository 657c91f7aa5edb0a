"""Runs the abstract test suite that is part of the installed fsspec."""

import pytest
from fsspec.tests import abstract

from tetherfs.file_system import TetherFileSystem


class TestAbstractSuite(abstract.AbstractCopyTests, abstract.AbstractGetTests,
                        abstract.AbstractOpenTests, abstract.AbstractPipeTests,
                        abstract.AbstractPutTests, abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, cluster):
        return TetherFileSystem(cluster.config, auto_mkdir=True)

    @pytest.fixture
    def fs_path(self, directory):
        return directory
